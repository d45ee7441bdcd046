# Bug 1933: `follow-ups drop --all` counted a moving timer twice

State: fixed

Found by: a test of the fix of [bug 1871](bug-1871-a-bulk-drop-misses-moving-timers.md) from outside, which had caused it

**How it showed.** Among six real proxies, the command said that it had dropped 9 to 14 of eight moving timers, in 9 of 22 tries.

**Cause.** Each shelf that a timer has lately left chases it. The operation's ID came of the timer's and the time, so two chases in one millisecond were one operation, and both got its success.

**Fix.** The ID has the shelf in it too (`chaseID`). The real case then said 8 in 44 of 44 tries.

**Test.** `TestShelvesThatChaseOneAtOnceShareNoOperation`.

**Cost.** None.
