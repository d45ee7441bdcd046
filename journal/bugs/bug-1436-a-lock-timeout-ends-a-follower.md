# Bug 1436: PostgreSQL's `lock_timeout` ended a follower

State: fixed

Found by: a test of followers from outside

**How it showed.** Somebody locked the table for longer than that setting, and the follower ended with 1.

**Cause.** The error 55P03 counted as final.

**Fix.** The follower tries again.

**Test.** `TestAFollowerOutlastsALockTimeout`.

**Cost.** None.
