# Bug 1931: `follow-ups drop --all` missed one whose old shelf had forgotten its move

State: fixed

Found by: a review of the fix of [bug 1871](bug-1871-a-bulk-drop-misses-moving-timers.md). The simulator shows it

**How it showed.** A timer moves to a shelf that a drop has passed. Its old shelf then fails over, is asked over 5 s later, or gives away another 1 MiB of follow-ups. The drop reports success, and the timer stays.

**Cause.** A leader remembers departures only in memory, and within those limits. Nothing told the drop that it had forgotten one.

**Fix.** Each response says for how long the shelf has lost sight of none (`DropResponse.Recall`). If the pass had begun before that, the drop makes another. If its time runs out first, the shelf counts as unfinished.
Both are lengths of time, each by one proxy's monotonic clock, and a message's delay only adds doubt.

**What lost.** Departures in the shelf's state would outlast a failover, but not the two limits, and would cost every move. Failing at any doubt would fail most drops that meet a failover, where one more pass ends them.

**Test.** `TestABulkDropTakesOneThatMovedBeforeAFailover`, `TestABulkDropTakesOneThatMovedLongBeforeItsShelfWasAsked`, `TestABulkDropTakesOneWhoseDepartureOthersHaveCrowdedOut`.

**On real processes.** Over 50 drops amid kills, pauses, slow links and large follow-ups missed none without the fix, since the window is short. With it, 12 of 12 beside 1.6 MB of moving follow-ups succeeded, in about 2 s and not 1.5.

**Cost.** One field in format 3. A further pass also takes the follow-ups that were made meanwhile. While a shelf gives away about 1 MiB a second of follow-ups that are not chosen, a drop does its work but can end as unfinished.
