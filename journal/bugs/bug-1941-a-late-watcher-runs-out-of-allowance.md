# Bug 1941: a late allotment's watcher of prices runs out of allowance

State: fixed

Found by: a test of the fix of [bug 1891](bug-1891-a-late-allotment-has-no-watcher.md) from outside

**How it showed.** An allotment opened late, after its block's watcher had ended. Its copy followed nine changes of the book, and none of the later `PUT`s.
Its watcher had failed with "follow-ups have multiplied too often". It breaks ALLOT-3. Where the block's watcher lives, the prices are right, and only that failure shows.

**Cause.** No client starts that watcher, so it lacks a full allowance. Each change made it schedule a copy and its next round, which halved what it had. No release has that watcher.

**Fix.** It never forks. It travels with the new prices to the copy, which schedules its next round.

**Test.** `TestAnAllotmentThatOpensAfterItsWatcherHasEndedFollowsThePrices` now changes the book 14 times.

**Cost.** It also repeats what `reprice` has told the copy. It does not overrule a copy that claims to be newer, which the invitation and the next sale do.
