# Bug 660: a new watcher's lease rested on a stamp from before a freeze

State: fixed

Found by: seed 207955608578 at 6a6b18be, one of 1,068 fresh ones

**How it showed.** A proxy was frozen with both its clocks for 1.5 s. A watch began there after the thaw. Its lease would have run 51 ms beyond the 2 s that are promised.

**Cause.** A published state is dated as a span after a stamp of the subscriber's. The upstream proxy went on counting that span through the freeze, and the subscriber added it to a clock that had not.
A watcher from before the freeze is safe, since her own clock has counted it. One who came after it is not. The excess is at most the time that such a state spends on its way.

**Fix.** A span counts only if its stamp is from after the last watcher came. Her coming causes a read and a new stamp anyhow, so nothing goes stale for it.

**Test.** `TestALeaseAfterAFreezeRestsOnNoStampFromBefore`.
