# Bug 1263: a retired shelf's stub hid a lost key from a salvage's report

State: fixed

Found by: a test of the mended recoveries and restores, on real processes

**How it showed.** Keys were deleted on a shelf, and created again after it had retired. Its heir was lost. With an old folder of the first shelf among the rest, 31 of them were neither salvaged nor named. Without it they were named.
It came with the fix of bug 1120, and was never released.

**Cause.** The old stub counted as a copy of the key.

**Fix.** A name that its bucket lists is reported as lost if its best copy is the stub of a shelf that has ended.

**Test.** `TestAStubThatProvesNothingHidesNoLossFromASalvage`.

**Cost.** A key that stayed deleted is named too, if its bucket still lists it, as before that fix.

**What is left.** A stub on an old replica of a shelf that is still open hides such a key too, as it always has. The later write is then lost unnamed, like any other that the replica lacks.
