# Bug 1561: after a pause, `caught_up_at` is fresher than its table

State: fixed

Found by: a test of the fix of [bug 1433](bug-1433-caught-up-at-is-too-fresh.md) from outside

**How it shows.** A follower, or its session in PostgreSQL, is paused for 13 s. Then the table lacks a write that was confirmed nearly 13 s before its `caught_up_at`. The next step puts that right.

**Cause.** The time is the start of the step's transaction, less what the two steps before it took. A delay between the reading of a page and that start is not counted.

**Fix.** A page has the time at which the client asked for it. Its age is taken once the transaction has begun, and subtracted from that beginning.

**Test.** `TestAPauseBeforeAStepMakesATableNoFresher`.

**Cost.** The time is too early by the page's wait for a change, which is up to 2 s.
