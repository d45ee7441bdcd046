# Bug 1024: a power cut dropped confirmed changes from a feed

State: fixed

Found by: a test of disks from outside

**How it showed.** After a power cut the block had every sale, and the feed lacked up to 2,893.

**Cause.** That of [bug 1023](bug-1023-erasure-dropped-other-changes.md). A start replays its log in one round, which made far more than 64 MiB of records on every replica.

**Fix.** The same. A write or a sync that failed also counted as done, and let the log be cut. Such records are now owed, and the log stays until they are repaired or most keepers have vouched for them.

**What failed on the way.** At first only repair ended a debt. In seed 39 a proxy then never finished leaving, since nobody repairs a former keeper.
Offers then ended where the replica did. In seed 1045430352633 a former keeper owed a record beyond that, and the cluster never settled.

**Test.** `TestNoRecordIsDroppedForAFullBuffer`, `TestALogOutlastsTheRecordsThatNoDiskCouldTake` and `TestRecordsThatTheDiskHasFailedToTakeAreOwedUntilTheyAreRepaired`.

**Cost.** Such a start takes as long as writing those records.
