# Bug 344: a recovery took a deposed leader's uncommitted reclaims for deletes

State: fixed

Found by: a tester of the fix of [bug 327](bug-327-a-recovery-undoes-a-delete.md), which caused it

**How it showed.** The holder of some buckets was cut off, and its successor started 200 names. Then that shelf and the objects' own were lost. About 60 objects were reported `lost`, though their survivor had them.

**Cause.** The deposed leader was the buckets' best survivor, and its whole log counts. Reclaims that never committed had raised its high water above the counts at which the new names began.

**Fix.** A survivor tells the high water that it has applied. If the rest of its log takes a name out of a bucket, or brings the bucket, it tells none for that one.

**Test.** `TestOnlyAReclaimThatWasAppliedShowsADelete`.

**Cost.** Such a bucket proves no delete, so an object may be revived whose own survivor lacks its delete. It is then listed as `revived`, like any that lacks its last write.
