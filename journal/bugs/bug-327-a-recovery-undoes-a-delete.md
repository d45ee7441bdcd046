# Bug 327: a recovery undid a delete that a lost bucket had recorded

State: fixed

Found by: a tester of the fix of [bug 300](bug-300-a-lost-successor-takes-its-report-along.md)

**How it showed.** 150 revived objects were deleted before their recovery had ended, and their stubs were reclaimed. Then the successor was lost, and a shelf with some of their buckets. Every survivor was up to date, yet 10 came back with their old values, listed as `revived`.

**Cause.** A reclaimed name leaves no record of its own. That a lost bucket no longer listed it counted only if a lost successor had rebuilt the bucket.
The same could happen with no successor lost, if one lost shelf's survivor lacked a delete that another's had reclaimed.

**Fix.** A name starts above its bucket's high water. So if any copy of the bucket does not list the name, and its high water has reached the move count of the state that was found, that state was deleted since. The name is then `lost`.
A copy from before the name's creation never has such a high water, so it keeps nothing from being revived. That holds only for committed entries: see [bug 344](bug-344-an-uncommitted-reclaim-loses-objects.md).

**Test.** `TestAStateThatALostBucketHasReclaimedIsNotRevived`.

**Cost.** Such a name is reported as `lost`, though it was merely deleted.
