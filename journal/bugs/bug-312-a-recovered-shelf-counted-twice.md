# Bug 312: a shelf that was being recovered counted twice

State: fixed

Found by: a reading of the controller

**How it showed.** In a test of the controller. From the revival until the end of the recovery, a minute or more, the successor and its voters counted as twice as large as they were.
A repair could then wait for room that was there, or fill another proxy to match them. If the successor was lost too, the next one was chosen for twice the size.

**Cause.** A lost shelf keeps the size that it last reported, and that was added to its successor's.

**Fix.** The successor's size counts toward the lost shelves', unless it is still waiting for answers. A lost successor counts as a copy of the others.

**Test.** `TestWhatASuccessorHasRevivedIsCountedOnce`.

**Cost.** Until the revival, what a successor has taken from elsewhere may be left out of the count.
