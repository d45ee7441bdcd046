# Bug 1405: a cursor that had read nothing missed a rewind

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A consumer started from `now` and slept. All disks went back to older copies, and the shelf made more changes than it had lost. The consumer got 5 of 15, and no gap.

**Cause.** Only a position's sum shows that numbers have been used again, and a cursor got one only with its first record of a shelf.

**Fix.** A keeper tells the sum together with the position. It cannot if the record before has been dropped and later ones exist. The consumer's next page then brings one.

**Test.** `TestANewCursorHasTheSumOfTheRecordsBeforeIt`.
