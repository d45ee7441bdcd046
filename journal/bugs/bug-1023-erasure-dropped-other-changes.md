# Bug 1023: an erasure made a feed drop other keys' changes

State: fixed

Found by: a test of disks from outside

**How it showed.** One key was erased during a sale on a block of 200 KB. The feed lacked 6 to 521 confirmed sales.

**Cause.** A store dropped new records while 64 MiB waited, and counted on repair. But an erasure keeps the goroutine that writes them busy, on all replicas at once.

**Fix.** Beyond that limit the core writes blocks itself, and waits for no erasure to do so. A rewrite that fails is tried again, and no longer costs the whole segment.

**Test.** `TestNoRecordIsDroppedForAFullBuffer`, `TestTheCoreWritesWhatMaintenanceHasNoTimeFor` and `TestTheCoreMayWriteAmidMaintenance`.

**Cost.** A proxy whose feeds outrun its disk slows down, for all its keys.
