# Bug 1126: `authority rotate` succeeded for an authority whose key was lost

State: fixed

Found by: a test of joins and certificates from outside

**How it showed.** The keepers were lost in the middle of a rotation. `rotate` ended with 0, and told the operator to hand out an authority that could never be finished.

**Cause.** The command asked only that no keeper that is up lacks the key. The atlas also asks that one has it.

**Fix.** The command asks both. If the key is lost, `rotate` and `finish` fail at once, and say to cancel and rotate again.

**Test.** `TestARotationThatCannotBeFinishedIsNoSuccess`.

**Cost.** None.
