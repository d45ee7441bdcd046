# Bug 136: an old disk of the first proxy founded a second cluster

State: fixed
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

**Second fix, since removed.** A copy from before the first start has the same bytes as the original, so it still founded a second cluster. `init` then noted what no copy keeps: a file's inode and time of change, and the machine's boot.
Only a start that found those, within an hour, founded unasked. That failed too. A tester founded a second cluster from the original folder, after its copy had been confirmed.
A file system that was rolled back in place, or a snapshot with memory, would have done the same.

**Third fix.** The first proxy waits for `confirm-disk` after its first start too, and the notes are gone. `fletch init` prints that command, and `fletch status` reports the wait as an outage. `fletch dev` and the lab give it themselves.

Nothing less would do. An original whose copy has run elsewhere has the same disk, machine and messages as one that was never copied. So have its newcomers, whose disks are empty and whose join token is the same.
A mark in memory would stop only the rollback in place. A shorter time, or a join token that ends sooner, only narrows the gap. So the word must come from outside, and be for one run of the process, as `confirm-disk` is.

**Tests.** `TestASnapshotOfTheRunningMachineFoundsNoSecondCluster`, which brings the very files of `init` back, `TestADiskFromBeforeTheFirstStartFoundsNoSecondCluster` and `TestACopyOfANewFolderAdmitsOthersOnceItsDiskIsConfirmed`, all on real processes.
And `TestTheFolderThatWasJustMadeTakesNoCommandUntilItIsConfirmed`.

**Cost.** Every new cluster takes one more command, and a script that has only `init` and `serve` waits until it is added. The instructions for Kubernetes and for `audit/machine.sh` had it already. `init --json` also prints `name`.

**What this assumes.** That the operator's word is true, and that no running proxy is cloned with its memory. A clone of a first proxy that has been confirmed, and is still alone, is that very run, and would found a cluster as well.
No proxy can notice that: the clone of a sure voter also forgets its votes.
