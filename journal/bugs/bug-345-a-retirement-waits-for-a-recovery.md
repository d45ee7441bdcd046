# Bug 345: after clocks that were minutes ahead, a shelf stays retiring for as long as a recovery waits

State: fixed

Found by: a fresh seed of `TestRecoveryUnderLoad`, 733030

**How it showed.** The cluster had not settled after the test's 90 s. A shelf stayed `retiring`, though it was reported `Vacant`.

**Cause.** That of [bug 313](bug-313-a-recovery-waits-for-clocks-that-were-ahead.md), with a further effect. All clocks were 388 s ahead, then more, and were repaired before the recovery.
It revived the objects at 55 s, but shut out all IDs up to 504 s, and so could not end before then. The retiring shelf had given two stubs to shelves that were lost.
Such parcels stay in the outbox until the recovery is over, as evidence for a successor, and a shelf with a parcel is not empty.

No answer was found wrong and nothing was lost. Played on, the recovery ended at 504.4 s, the shelf had retired and the cluster settled 1.4 s later, and all the test's remaining checks passed.

**Attempt.** No change was tried for this seed. Bug 313's attempt, going only by the saved dates, would not help: here they reach 415 s, which is also beyond the limit.
Dropping the parcels sooner would let the shelf retire, but a second successor needs them if the first is lost, and the recovery would still outlast the limit.

**Fix.** That of bug 313.

**Test.** `TestRecoveryAfterClocksThatWereMinutesAheadSettles` plays that seed.
