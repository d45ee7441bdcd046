# Bug 1054: a half-written snapshot keeps a proxy from starting on a full disk

State: fixed

Found by: a test of disks from outside

**How it showed.** The disk filled during a snapshot. Ten starts failed for want of the 45 MiB that the garbage had.

**Cause.** A start wrote to the log before it swept the snapshots.

**Fix.** It sweeps in its read-only inspection, once that has shown that all records are there. Removing the file when its write fails would not cover a crash.

**Test.** `TestAStoreOpensOnADiskThatItsOwnGarbageFills`.

**Cost.** A start goes over the log's keys twice more.
