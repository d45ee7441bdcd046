# Bug 2592: `confirm-disk --all` passes over a witness that returns after its review

State: fixed

Found by: reading the code, before any release had it

**How it showed.** In a story, three voters run on old disks, and the witnesses are out of reach during the review. They are back when the operator wrongly confirms. The shelf served an old value, where the command with names would have left it stopped.

**Cause.** The witnesses were asked only for the review, however long ago that was. Yet the review itself advises to start the silent proxies.

**Fix.** Every confirmation has them asked first. It still reaches only the runs that were reviewed.

**Test.** `TestAWitnessThatReturnsAfterTheReviewIsHeardBeforeItsConfirmation`.

**Cost.** The command takes about a second longer.
