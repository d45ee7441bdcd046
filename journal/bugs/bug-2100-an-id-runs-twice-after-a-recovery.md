# Bug 2100: after the recovery of a shelf on old disks, a neighbour goes on with an old copy

State: fixed

Found by: random restores in the simulator, at 86c36ac3. It ended 21 runs of 600

**How it showed.** An object moved and was written, and the disks of both shelves went back. A witness stopped the taker, and the giver waited for it.
After `fletch recover` of the taker, the giver went on and served the object as it was before the move. The report named no key, a version was given twice, and a retry ran again.

**Cause.** The fix of [bug 1801](bug-1801-a-newer-disk-brings-a-second-copy.md) ended the wait when the other shelf was given up. But that shelf's lost entries were the only evidence against the giver.
A test demanded this behaviour.

**Fix.** Unsure voters do not go on from a log that has not served since a shelf was given up: rule 3 of [marks in the logs](../logged-marks.md). The operator confirms their disks, or recovers them too, which makes the versions jump.
That needs no new format, and so holds from cluster version 3.

**Test.** `TestRestartedVotersAreRecoveredWithTheShelfOnOldDisks`.
