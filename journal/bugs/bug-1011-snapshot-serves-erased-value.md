# Bug 1011: an open snapshot served erased values

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A consumer began a snapshot, and read it slowly. After `erase --wait` had succeeded, its later pages had the values.

**Cause.** A cut keeps the objects as they were, and nothing compared them with erasures. A backup's parts had the same fault.

**Fix.** Every page passes [a ledger of erasures](../erasure.md#a-ledger-of-the-erasures-that-are-done) as it leaves. A backup must be whole, so an erasure waits for those that began before it, and a snapshot's cut is not served as a backup's.
Ending the older cuts lost: where keys are erased every few minutes, no long backup would ever finish.

**Test.** `TestAnErasureThatHasEndedStillHidesItsValues`, `TestNoPageLeavesWithoutItsMask`, `TestAnErasureWaitsForAnOlderBackupButNotForASnapshot`, `TestTheCutOfASnapshotHasNoPartsForABackup`.

**Cost.** `erase --wait` may last as long as a backup.
