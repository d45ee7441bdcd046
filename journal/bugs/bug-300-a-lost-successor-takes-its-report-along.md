# Bug 300: a lost successor took its report along

State: fixed

Found by: a tester of the core

**How it showed.** Eight objects that were confirmed at 200 were revived at 100. Four moved away, and the successor was lost before its recovery ended. The report listed only the other four.

**Cause.** Only the successor had the report until the end. The next successor took what had moved for objects that had never been lost. Likewise a name that was `lost` became `absent`, or left the report once its stub was reclaimed, and one that was deleted could come back from the first shelf's survivor.

**Fix.** The atlas marks a successor that is lost before the end. Every live shelf then names the objects whose move counts are above the ranges of all finished recoveries, and they are listed. That needs no survivor, and holds for any number of losses in a row. Names in question that are absent count as `lost`. An old state is not revived if a bucket that the lost successor rebuilt no longer lists it. An absent name may have left no record at all, so the report says `incomplete`.

**Test.** `TestWhatALostSuccessorRevivedIsReported`, `TestAnAbsenceThatALostSuccessorLeftIsALoss`.

**Cost.** Such a report may list names that lost nothing. By the code, an object that only a survivor has which came too late for the first successor is now `lost`, where it might have been revived: it looks like one that was deleted since. Inventories have two more lists, so the layout is 4.

**Since then.** The [rebuilt recovery](../rebuilding-recovery.md) serves nothing before its report is in the atlas, and that fix is gone. The tests are now `TestASuccessorThatIsLostWithItsWholePlanLeavesNoTrace` and `TestWhatASuccessorInDoubtHasLeft`.

That left one case: after `recover-atlas`, what had moved away from a successor in doubt was in no list. The planner now lists it as `revived`, by the first fix's idea: its count of moves is above the ranges of all finished recoveries.
Keys that were created in that successor's buckets are listed too. Test: `TestWhatHasLeftASuccessorInDoubtIsReported`.
