# Bug 1845: a long list of keys left some deleted and not erased

State: fixed

Found by: a test of the operator's tools from outside

**How it showed.** `fletch erase` got 1,060 keys, and ended with 1 once 1,024 erasures were under way. Up to five keys were deleted without an erasure, so their values would have stayed in feeds.

**Cause.** Eight keys are erased side by side. Each checks for room before its delete, and several could count on the last place.

**Fix.** Unless there is room for all its keys, the command takes one at a time.

**What lost.** Refusing such a list would also refuse those for which earlier erasures make room meanwhile.

**What is left.** Two commands at once can still count on one place. The one that loses fails, and erasing its key again completes the job.

**Test.** `TestKeysTakeTurnsIfTheirErasuresDoNotAllHaveRoom`.

**Cost.** One more request, and a list that does not fit takes up to eight times as long.
