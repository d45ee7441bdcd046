# Bug 1908: at a full door, low priority gives way to normal only in a rush

State: open

Found by: a review of the changed tests

**Cause.** It was [chosen](the-cliff.md). When reads alone made up for a short stall, they were refused, and came back at twice the cost.

**What a fix needs.** It must also pass `TestAStallOfABusyProxyRefusesNobody`. The earlier rule did not, and no other has been tried.

**Test.** `TestLowPriorityGivesWayToNormalOutsideARush` is expected to fail. It makes the demand that `TestALowerPrioritysQuotaShrinksFirst` made before it was moved into a rush.
