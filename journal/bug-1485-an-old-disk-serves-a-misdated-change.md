# Bug 1485: an old disk can still bring an erased value back, after wrong clocks or in a recovery

State: open

Found by: a review of the fix of [bug 1040](bug-1040-old-disk-serves-erased-value.md). It has not been tried on real processes

**How it shows.** Most clocks were ahead when a value was written. It is erased before that date comes, and a proxy then starts on an older disk. Its feed has the value.
Such a disk also brings a value back if a recovery takes it for a shelf's best survivor, after the erasure has ended. The report then lists the key.

**Cause.** The ledger covers only changes that are dated before the erasure's end. A recovery knows only the erasures that are in the atlas.

**Why it is open.** Going by versions alone would hide new values for good if an erasure names too high a version, or if versions repeat after a shelf has gone on from old disks.
Keepers could tell the latest date that they have erased, but not that of a change which they had dropped.

**Test.** `TestAnOldDiskBringsBackNoMisdatedChange` is expected to fail.
