# Bug 1303: one caller took everybody's turns for a stranded shelf

State: fixed

Found by: a review of admission

**How it showed.** A caller who is refused for a stranded shelf is asked back at once. After another had asked 1,000 times a second for 10 s, she was sent away for 9 s.

**Cause.** `strandedRefusal` gave every turn as if to one caller, so the fix of [bug 1160](bug-1160-one-caller-takes-all-turns.md) did not reach it.

**Fix.** It is told the caller of each read and operation.

**Test.** `TestAFloodOfAStrandedShelfSendsNoOtherCallerFarAway`.

**Cost.** None.
