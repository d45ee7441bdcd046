# Bug 1235: a stop of all proxies does not count toward `--keep`

State: open

Found by: a test of the feeds' fixes from outside

**How it showed.** All proxies were stopped for 80 s. A feed that keeps a minute then served a change that was 100 s old.

**Cause.** Since [bug 1074](bug-1074-clock-jump-emptied-a-feed.md), records expire by `Env.Past`, which stands still while no proxy runs.

**Fix.** None is possible if the machines were off too: a day without power looks just like a reboot with all clocks a day ahead.
A machine that has stayed up can tell, by its boot's ID and the time since that boot. Proxies save neither with the atlas, and there was no time to add that.

**Test.** `TestAStopOfAllProxiesCountsTowardAFeedsKeep`, which is expected to fail.
