# Bug 1306: the survivors of a full cluster pass their share of memory

State: fixed

Found by: a review of the known limits

**How it shows.** Fifteen proxies are each at 90% of their share for data, and a region of three dies. Two minutes later, seven survivors have 119% to 144%.
From 100% a proxy's shelves refuse nearly all writes. At about 180% it passes `--memory`, which the test does not reach.
Nine real proxies at up to 84% lost three, one after another. The fullest survivor had 119%, and the largest process 444 MiB of 512.

**Cause.** A proxy is given a lost one's replica even without room, if it is at most half as full again as that shelf's emptiest voter. That bound rises as the others fill.

**What was tried.** A limit of 85% on repairs passed the test, but [stranded shelves](bug-1710-a-limit-on-repairs-strands-shelves.md), and was undone.
Limits of 100% and 90% left survivors at up to 112%, since the controller does not know the size of their recent logs.

A limit of 85% that yields once a shelf has no voter to spare left four survivors at 102% to 128%, for seven at 119% to 144%. The test of bug 1710 passed with it.
It is not taken: it does not mend this bug, and a shelf that it leaves with four voters stops if two more die together.

**Two runs.** In A, a region of a full cluster is lost, and nothing else. In B, another voter dies a minute later. They are the same until then.
A shelf with three voters left outlives B only if it has had a replica built by then, also in A, and at 90% no survivor has room for one. That binds any plan that copies whole shelves and keeps five places. It does not bind one that splits shelves, or goes down to three voters.

**Fix.** No step takes a proxy beyond its share. See [room](../room.md).

**Tests.** `TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare`, `TestAThirdOfAFullClusterDiesInTurnAndNoCheckoutIsRefused`.
