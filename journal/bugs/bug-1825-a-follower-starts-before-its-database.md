# Bug 1825: a follower that starts before PostgreSQL ends

State: fixed

Found by: a test of the followers, which restarted them and PostgreSQL at random

**How it showed.** `fletch feed follow` ended with 1 if PostgreSQL was down or starting when it began, as after a power cut that takes both. One that had begun a second earlier went on.

**Cause.** No error counted as an outage until one connection had succeeded. The fix of [bug 1600](bug-1600-a-follower-that-starts-in-an-outage-ends.md) overlooked that.

**Fix.** The first connection is judged like any other.

**Test.** `TestAFollowerWaitsForAServerThatItHasNeverReached`.

**Cost.** A follower with a wrong host or port no longer ends, but prints its error at each try. A wrong password or database still ends it, and so does an outage under `--until-caught-up`.
