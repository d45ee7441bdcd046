# Bug 1224: an old disk serves an erased value whose delete the feed had dropped

State: fixed

Found by: a test of the fixes of rights and erasure

**How it showed.** A key was deleted, a feed filled its `--max-disk` and dropped the key's changes, and then the key was erased. A proxy that started on an older disk served the value, and kept it in its files.

**Cause.** That of [bug 1220](bug-1220-snapshot-serves-a-long-deleted-value.md): the erasure goes through version 0, so the ledger covers nothing.

**Fix.** Before it deletes, `fletch erase` asks for a version that lies between the key's earlier values and its next (`GET /v1/erasures?key=`).
Holders already tell that to watches, which must order absent states too. So no message has changed, and it works at cluster version 2.

**What lost.** Masking all versions up to the erasure's date would hide a value that was written just after the delete. Dropping the old disk's feeds loses changes if several disks are old.

**Test.** `TestAnAbsentKeysLastVersionLiesBetweenItsValues`, and on real processes `TestAnOldDiskBringsBackNoValueWhoseDeleteFeedsHadDropped`.

**Cost.** One more read for each key.
