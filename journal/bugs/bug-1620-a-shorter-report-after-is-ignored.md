# Bug 1620: a shorter `report_after` is ignored

State: fixed

Found by: a test of allotments from outside

**How it shows.** A block opens with `report_after` 3600, sells two seats, and opens again with 1. Eight seconds after a further sale, the counter still says 0.

**Cause.** An allotment starts no timer while one is pending, and that one kept the old delay.

**Fix.** A grant with a shorter delay sends the totals home, and lets the next sale start a timer. They go as a return of no seats, since an answer to a grant must not lead to a review.

**Test.** `test_a_shorter_report_after_holds_at_once`, which `TestTheProcedures` runs.

**Cost.** One follow-up for each such allotment.
