# Bug 1545: an old disk serves a value that 4fe11fcb's command has erased

State: open

Found by: a test of the fixes of erasure from outside

**How it shows.** As [bug 1224](bug-1224-old-disk-serves-a-long-deleted-value.md) did, with proxies of this release and the `fletch erase` of 4fe11fcb.

**Cause.** That command does not ask for the key's last version. If feeds have dropped the key's delete, it erases through version 0.

**Why it is open.** A proxy could raise that version, but the key may have a new value by then, which must stay. It would have to learn a version and the key's absence at one moment. That has not been tried.

**Test.** `TestAnOldDiskBringsBackNoValueThatWasErasedThroughNoVersion` is expected to fail.
