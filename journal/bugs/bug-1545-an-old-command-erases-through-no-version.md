# Bug 1545: an old disk serves a value that 4fe11fcb's command has erased

State: fixed

Found by: a test of the fixes of erasure from outside

**How it shows.** As [bug 1224](bug-1224-old-disk-serves-a-long-deleted-value.md) did, with proxies of this release and the `fletch erase` of 4fe11fcb.

**Cause.** That command does not ask for the key's last version. If feeds have dropped the key's delete, it erases through version 0.

**Fix.** For version 0, the proxy learns the key's last version and then reads the key. If that is absent or has a later value, it erases through that version. Otherwise it refuses.
Any other version is taken at its word. The old command names one that is too low if feeds have an earlier change of the key, and have dropped its last.

**Test.** `TestAnErasureThroughNoVersionCoversAllOfADeletedKeysValues`.

**Cost.** Two reads for such an erasure, which now needs the key's holder.
