# Bug 1081: one erasure under wrong clocks held up all later ones

State: fixed

Found by: a test of wrong clocks from outside

**How it showed.** A key was erased while most clocks were a day ahead. After their repair, `erase --wait` of another key did not end.

**Cause.** Each erasure gets the latest date of those under way, and every proxy waited for that date.

**Fix.** A proxy's wait begins at the earlier of that date and its own time, and begins again if the time goes back. That is safe since it waits for the receipts that it has seen, and not for a date: see [bug 1075](bug-1075-receipt-of-the-future-keeps-erased-value.md).
The atlas's dates stay as they were, because earlier releases count on their order.

**Test.** `TestAnErasureUnderClocksThatWereAheadHoldsUpNone`.

**Cost.** None beyond that bug's.
