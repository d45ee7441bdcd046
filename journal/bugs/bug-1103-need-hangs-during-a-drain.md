# Bug 1103: a call that finds keys hangs while its shelf retires

State: fixed

Found by: a test of the core from outside

**How it showed.** During a drain of 60 MB over 20 Mbit/s, a call that named an object there and found one elsewhere got only 504s, for 28 to 36 s. Follow-ups hung too.

**Cause.** The call chose to gather its objects on the sealed shelf, which takes none, and so dropped it. The origin sent it again without the keys that it had found.

**Fix.** A sealed shelf passes every request that lacks an object to its successor, with its keys. It never declines that successor's wants, so a busy object follows at once. Handing the request back to its origin lost, since follow-ups have no such step.

**Test.** `TestACallFindsKeysElsewhereWhileItsShelfRetires` and `TestARetiringShelfGivesItsSuccessorEvenABusyObject`. On real proxies the call now takes 0.3 s.

**Cost.** None known.
