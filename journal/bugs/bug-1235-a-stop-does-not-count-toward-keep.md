# Bug 1235: a stop of all proxies does not count toward `--keep`

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** All proxies were stopped for 80 s. A feed that keeps a minute then served a change that was 100 s old.

**Cause.** Since [bug 1074](bug-1074-clock-jump-emptied-a-feed.md), records expire by `Env.Past`, which stands still while no proxy runs.

**Fix.** A machine's monotonic clock runs on while its proxy is stopped. The file `uptime` ties that clock to `Atlas.Past`, under the boot's ID. A proxy that starts within the same boot so knows how long it was stopped, and the controller adds that at once.
From cluster version 3 any one such machine is enough. Before, it must be that of the atlas's leader. Wall clocks have no more say than they had, so bug 1074 stays fixed.

Any change also goes once a proxy has run with it for `--keep`. So a power cut prolongs none that is made after it.

**The bound.** If every machine has rebooted, changes from before that outlast `--keep` by up to the time that the cluster was down. Take a day without power, and a reboot of a minute after which all clocks are a day ahead.
Disks and clocks are the same in both. Dropping in the second would lose changes that are a minute old.

**What lost.** A time of the feeds' own, passed between keepers, could run ahead of the one that dates changes under slow clocks, and end those early.

**Test.** `TestAStopOfAllProxiesCountsTowardAFeedsKeep`, `TestAStopIsCountedOnlyWithinOneBoot`, `TestAPowerCutProlongsNoLaterChange`.

**Cost.** A small file that is seldom written, and a field in format 3.
