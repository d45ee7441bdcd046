# Bug 701: a hidden successor keeps its dead voters

Known issue: While a recovery's plan awaits approval, a dead voter of its new shelf is not replaced, so further faults can strand that shelf. Review a plan soon.

State: open
Found by: a tester of recoveries on real processes

**How it showed.** The survivor died while the plan was under review. The successor stayed on two voters of three, and one restart stranded it.

**Cause.** `placeShelves` chooses voters only for shelves that are open or retiring.

**Test.** `TestASuccessorUnderReviewReplacesADeadVoter`.
