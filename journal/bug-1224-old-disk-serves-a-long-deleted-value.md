# Bug 1224: an old disk serves an erased value whose delete the feed had dropped

State: open

Found by: a test of the fixes of rights and erasure

**How it showed.** A key was deleted, a feed filled its `--max-disk` and dropped the key's changes, and then the key was erased. A proxy that started on an older disk served the value, and kept it in its files.

**Cause.** That of [bug 1220](bug-1220-snapshot-serves-a-long-deleted-value.md): the erasure goes through version 0, so the ledger covers nothing.

**Why it is open.** There was no time to build a safe fix. Masking all versions up to the erasure's date would hide a value that was written just after the delete, or for as long as clocks were ahead. Dropping the old disk's feeds loses changes if several disks are old.
The holder should tell a version that lies between an absent key's earlier ones and its next. That changes a message.

**Test.** `TestAnOldDiskBringsBackNoValueWhoseDeleteFeedsHadDropped` is expected to fail.
