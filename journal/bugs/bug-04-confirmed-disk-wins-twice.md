# Bug 4: after a truthful `confirm-disk`, a replica could win a term twice

State: fixed

Found by: the review at 52a7f88

**How it showed.** In a test of one group: a candidate whose disk stalled won, crashed, was confirmed, and won the same term again with other entries.

**Cause.** Three other votes elect a candidate before its own is synced, so an honest disk can forget a term that it has led. Voters refused to repeat a vote only for an unsure candidate, and the confirmation made it sure.

**Fix.** A confirmed replica still names its run when it asks for votes. The documents also say what a confirmation asserts: that the disk has not been restored since its shelves last served.

**Test.** `TestAConfirmedDiskCannotWinATermTwice`.

**Cost.** At most one more ballot after a confirmation. Not measured.
