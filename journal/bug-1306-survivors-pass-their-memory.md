# Bug 1306: the survivors of a full cluster passed their share of memory

State: fixed

Found by: a review of the known limits

**How it showed.** Fifteen proxies were each at 90% of their share for data, and a region of three died. Two minutes later, seven survivors had 119% to 144%. From 100% a proxy's shelves refuse nearly all writes, and at about 180% it passes `--memory`.

**Cause.** A proxy was given a lost one's replica even without room, if it was at most half as full again as that shelf's emptiest voter. That bound rose as the others filled.

**Fix.** Repairs fill a proxy to 85% at most. A newcomer still takes what its predecessor had, and a shelf of up to 64 KiB is repaired as before.
Limits of 100% and 90% left survivors at up to 112%, since the controller does not know the size of their recent logs.

**Test.** `TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare`. It now lets the cluster settle before it sets the shares. Before, a replica was still on its way then, and the test failed even if nobody died.
Eight real proxies that were filled until they refused writes did not show the bug: with or without the fix, they rebuilt a lost region within 84%.

**Cost.** Five copies of a full cluster's data do not fit on fewer proxies. So more of its shelves keep their dead voters until proxies are added, and bear fewer further faults meanwhile. `fletch status` names them.
