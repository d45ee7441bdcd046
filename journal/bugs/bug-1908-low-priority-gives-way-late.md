# Bug 1908: at a full door, low priority gives way to normal only in a rush

State: fixed

Found by: a review of the changed tests

**Cause.** It was [chosen](../the-cliff.md). When reads alone made up for a short stall, they were refused, and came back at twice the cost.

**Fix.** [The gate](../the-gate.md) has one order, in a rush and outside it: sixteen requests of normal priority start for one of low. Plain reads are no longer counted with low. Four start for each normal write, which is the same time, as the door allowed in a rush.

**Test.** `TestALowerPriorityGivesWayFromTheFirstSliceAndNeverStarves` demands the same 16 to 1. `TestAStallOfABusyProxyRefusesNobody` passes with it.
