# Bug 1401: a follower died of an erased object in a snapshot

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A key was erased while a follower loaded a snapshot into PostgreSQL. It exited with the error 23502.

**Cause.** Such an object comes without its value, and `T_loading` takes no null.

**Fix.** It is left out of the table and of its count.

**Test.** `TestATableTakesChangesInAnyOrder`.

**Cost.** None.
