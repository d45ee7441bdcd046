# Bug 1415: a cursor skips a shelf that has ended a second time

State: fixed

Found by: a review of the fix of [bug 1414](bug-1414-a-cursor-skipped-a-revived-shelf.md). It has not been tried on real processes

**How it shows.** A consumer sees a shelf end. All disks go back to copies from before that. The shelf makes changes and ends again, all before the consumer's next page. The consumer gets neither those changes nor a gap.

**Cause.** A cursor says only that the shelf is over, which is true in both histories.

**Fix.** A cursor keeps how each shelf ended, and every page compares that with the atlas: a retired shelf's length and digest, or the date of a lost one's recovery. A difference is a `rewound` gap.
So is a cursor that has read beyond a retired shelf's end, or to another end. That had been passed over too.

**Test.** `TestAShelfThatHasEndedAgainWithOtherChangesIsNotPassedOver`.

**Cost.** A few bytes of a cursor for each ended shelf, and a field in format 3. A shelf that retires before that version has only a length. A cursor of 4fe11fcb learns the ends at its next page.
