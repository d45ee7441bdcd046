# Bug 1415: a cursor skips a shelf that has ended a second time

State: open

Found by: a review of the fix of [bug 1414](bug-1414-a-cursor-skipped-a-revived-shelf.md). It has not been tried on real processes

**How it shows.** A consumer sees a shelf end. All disks go back to copies from before that. The shelf makes changes and ends again, all before the consumer's next page. The consumer gets neither those changes nor a gap.

**Cause.** A cursor says only that the shelf is over, which is true in both histories.

**Why it is open.** To tell them apart, the atlas must keep the sum of an ended stream, and cursors must keep it too. That is a change of two formats, which has not been tried.

**Test.** `TestAShelfThatHasEndedAgainWithMoreChangesIsNotPassedOver` is expected to fail.
