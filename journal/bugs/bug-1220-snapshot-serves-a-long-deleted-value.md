# Bug 1220: a snapshot served an erased value whose delete the feed had dropped

State: fixed

Found by: a test of the fixes of rights and erasure

**How it showed.** Keys were deleted during a slow snapshot, and erased once the feed had dropped those deletes. After `erase --wait`, later pages had all four values.

**Cause.** Only a feed knows an absent key's last version. So the erasure went through version 0, and masked nothing.

**Fix.** A snapshot expires if a masked page still has a value of a key that was erased after its cut. Hiding that value lost, since it may be a later one, which the consumer would then never get.

**Test.** `TestASnapshotExpiresRatherThanShowWhatMayBeErased`.

**Cost.** A snapshot may also expire if it begins between a key's delete and its erasure, and has a new value of that key.
