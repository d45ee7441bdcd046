# Bug 1981: a table that has lost rows is never mended

State: fixed

Found by: a test of the followers, which killed them and deleted their rows at random

**How it showed.** A row was deleted from a follower's table while two abandoned snapshots were open. The follower waited for a snapshot, threw it away and asked for the next, still after 100 s. Each halted the cluster's commits for a moment.
Under `--until-caught-up` it ended with 1.

**Cause.** The first page came over 5 s after the rows had been counted. So its step counted them again, and failed for the loss that it was to mend. The wasted snapshot kept its place, and so made the next one late too.

**Fix.** A step does not fail for a loss that has been reported. That table is mended after 41 s, once a place is free.

**Test.** `TestASnapshotMendsATableThoughItsFirstPageComesAfterTheNextCount`.

**Cost.** None.
