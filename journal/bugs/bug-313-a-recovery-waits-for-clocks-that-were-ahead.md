# Bug 313: after clocks that were ahead, a recovery outlasts its test's limit

State: fixed

Found by: a fresh seed of `TestRecoveryUnderLoad`, 31492013

**How it showed.** All clocks were 68 s ahead, and were repaired before the recovery. It ended rightly, but 30 s after the test's limit of 90 s.

**Cause.** A recovery ended when fresh IDs could run on what it had revived. Survivors remembered the lost shelves' clocks, so it shut out the IDs of the next 128 s instead of 60 s ([bug 69](bug-69-retry-after-a-recovery.md)).
The system does as [the manual](../../docs/recovery.md) says, and the test's limit does not allow for that. But a limit that did would be an easier one, so it stays.

**Attempt, not kept.** Going only by the dates that were saved, and not by the survivors' memory of the clocks. This seed then passed, since none of those dates was over 56 s ahead, and so did the tests of bug 69.
But that memory is all that is left where the saved dates are lost, so the open part of bug 69 would grow: an ID that runs twice is worse than a wait. And where an ID did run 128 s ahead, the wait is needed anyway.

**Fix.** A recovery shuts IDs out by their [epoch](../epochs.md), and waits for no clock.

**Test.** `TestRecoveryAfterClocksThatWereAheadEndsInTime` plays that seed, with its limit as it was. `TestARecoveryWaitsForNoClock` does not depend on a seed.
