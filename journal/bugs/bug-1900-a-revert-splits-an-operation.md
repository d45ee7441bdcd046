# Bug 1900: a revert undid a part of an atomic operation

State: fixed

Found by: a review of the manual's warnings

**How it showed.** A bad call changed five keys, and two of them were written again. `fletch revert` gave the other three their old values. For a checkout, that empties the cart and leaves its seats sold. The manual only told operators to read the dry run.

**Cause.** Each key had its own verdict and its own write.

**Fix.** Keys that the operations to be undone have changed together form a group. A group is reverted by one txn, which is conditional on all its versions. If one key must be left, the others are left as `tied`. At first, so was a group of over 16, which was [bug 1970](bug-1970-a-revert-leaves-a-large-group.md). `--split` does what the command used to do.

To undo a large group one operation at a time, newest first, would also keep each whole. It was not built: it serves the bad values in between again, and a second run could not tell its own writes from other people's.

**Tests.** `TestARevertUndoesAllOfAnOperationOrNothing`, and `TestBadCodeIsRevertedAndLaterChangesStay` on real processes. Both fail without the fix.

**Cost.** Bad calls that all wrote one counter make one large group, which is not reverted atomically, and needs `--split` once anything else has written the counter. Keys outside `--prefix`, `--key` or the feed are still not seen.
