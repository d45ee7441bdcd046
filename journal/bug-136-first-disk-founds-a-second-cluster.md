# Bug 136: an old disk of the first proxy founded a second cluster

Known issue: A copy of the first proxy's folder from between `fletch init` and its first start, such as a machine image, can found a second cluster. It takes starting that copy while the real cluster cannot reach it, and two new proxies that join through it with the join token of `init`, which lasts a day.

State: open
Found by: a tester of the promises

**How it showed.** The first proxy returned with a copy of its disk from when it was alone. It never caught up. Two proxies later joined through it, and the three served as a second cluster,
under the same tokens. Objects read as absent there, and confirmed writes were lost.

**Cause.** That disk knew no other proxy, so it turned all links away. And as the atlas's only voter it admitted newcomers on its own word.

**Fix.** A proxy whose atlas is from before the cluster had formed takes a newer one from any certified member that dials it. If the atlas's only voter has run before, it takes no command and judges no token, but for the status and `confirm-disk`, until then or until its disk is confirmed.

**Tests.** `TestTheFirstProxyCatchesUpThoughItsDiskKnowsNobodyElse`, `TestAnOldDiskOfTheFirstProxyFoundsNoSecondCluster` and `TestAFirstProxyThatHasRestartedAloneAdmitsOthersOnceItsDiskIsConfirmed`, all on real processes. `TestAnOldDiskOfTheFirstProxyAdmitsNobodyThroughItsNeighbour` is a story.

**What failed.** The first fix refused at the proxy that a newcomer asks. A tester founded the second cluster through its neighbour.
The second refused only joins. Another tester had the old disk accept a revoked token, and confirm new tokens that were then lost.

**Cost.** If the first proxy restarts before its cluster is in three regions, the founding needs one more command. The handshake has a new answer.
The simulator's seeds that crash proxies during the founding now have an operator who gives that command, after the faults and only to a first proxy that waits for it (`confirmFounder`).

**What is open.** A copy from before the first start is byte for byte what the first start finds, and while it is cut off it hears just what that start heard. So whatever lets the one found a cluster lets the other:
`TestADiskFromBeforeTheFirstStartFoundsNoSecondCluster`. Only a word from outside can tell them apart. To demand `confirm-disk` at every founding would end this, and would change how every cluster is set up.
