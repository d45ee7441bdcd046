# Bug 701: a hidden successor keeps its dead voters

State: fixed
Found by: a tester of recoveries on real processes

**How it showed.** The survivor died while the plan was under review. The successor stayed on two voters of three, and one restart stranded it.

**Cause.** `placeShelves` chose voters only for shelves that were open or retiring.

**Fix.** A successor gets voters as any shelf does, once its plan is whole. Before that it is cheap to discard, and waits for nobody's approval.
So it may now have former voters, and a recovery of the atlas doubts it if one of those has stopped too.

**Tests.** `TestASuccessorUnderReviewReplacesADeadVoter`, `TestAPlanWithTheOnlyCopyOutlivesMostOfItsFirstVoters`.
