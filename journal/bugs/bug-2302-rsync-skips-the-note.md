# Bug 2302: a restore by `rsync -r --inplace` passes for a restart

State: fixed

Found by: restores of real proxies with several tools

**How it showed.** Three proxies were copied with `cp -a`, took a write, and were restored with `rsync -r --inplace --delete`. They served the old value under a clean status.

**Cause.** A write in place that keeps no times leaves the counter as a sync does. Only [the note's](../a-copy-knows.md) lost date shows such a tool. But the note had the size and date of its copy, so `rsync` skipped it.

**A first fix** (16ac517d) gave the note another old date every second, so that `rsync` would not skip it. That left a tool which keeps no times, writes in place and still leaves the note alone,
such as `cp -r copy/store/. data/store`. We thought that the counter would have to hold the time of its own write, which a stall or a file server's clock could turn against a plain restart.

**Fix.** No clock is needed. The note's date is a fixed one plus the counter's synced count, in nanoseconds. A counter never falls, so one that is behind the note has been put back.
It takes one system call in each look at the proxy's state, one at a stop, and no sync: a date that a power cut loses only says less.

**What is left.** Such a tool, with a copy that was made after the last look, of a proxy that then crashed. A file system with dates in whole seconds shows only what it did before the first fix.

**Tests.** `TestACopyIsToldFromItsOriginal`, `TestANoteThatIsBehindItsCounterShowsNoCopy` and `TestAStoreThatIsWrittenOverInPlaceIsACopy`.
