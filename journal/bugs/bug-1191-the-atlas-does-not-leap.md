# Bug 1191: the atlas's version does not leap under a leader that has known another

State: fixed

Found by: a reading of what [bug 396](bug-396-a-forgotten-atlas-returns.md) left

**How it showed.** In the simulator. Four of the atlas's five voters restarted, and the fifth led again. The version only counted on, so an atlas that the four had forgotten could have displaced it.

**Cause.** Only a leader that had heard no other since its own start leapt, and only once its voters agreed on the time.

**Fix.** Unsure voters already elect in the term of the wall clock's second. A leader whose term is well beyond that of the atlas's last entry now leaps to the time that the term names (`Atlas.OwesLeap`). That holds for its successors too, and takes no agreement on the time.

**An option that lost.** To keep the version above 256 times the term at all times is simpler. But the first failover after a power cut would leap again, and overwrite the record of what was forgotten.

**What is left.** Disks that an operator has confirmed elect in an ordinary term. Only their first leader leaps.

**Tests.** `TestTheAtlasLeapsThoughItsLeaderHasNotRestarted`, `TestALeapIsOwedOnlyAfterTheTermHasLeapt`.

**Cost.** Each proxy is sent the whole atlas once after most of its voters have restarted.
