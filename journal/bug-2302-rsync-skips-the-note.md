# Bug 2302: a restore by `rsync -r --inplace` passes for a restart

State: fixed

Found by: restores of real proxies with several tools

**How it showed.** Three proxies were copied with `cp -a`, took a write, and were restored with `rsync -r --inplace --delete`. They served the old value under a clean status.

**Cause.** A write in place that keeps no times leaves the counter as a sync does. Only [the note's](a-copy-knows.md) lost date shows such a tool. But the note had the size and date of its copy, so `rsync` skipped it.

**Fix.** A running proxy gives the note another old date every second. That is one system call, and no sync.

**What is left.** A tool that keeps no times, writes in place and still leaves the note alone: one that restores only `store`, or compares contents. The guarantees count that as a snapshot.
To see it, the counter would have to hold the time of its own write. A stall between reading the clock and writing, or a file server's clock, would then make a plain restart pass for a copy. We did not try that.

**Tests.** `TestACopyIsToldFromItsOriginal`, `TestTheNotesTimeMovesOnAndStaysItsOwn` and `TestARunningProxyKeepsItsNoteApartFromItsCopy`.
