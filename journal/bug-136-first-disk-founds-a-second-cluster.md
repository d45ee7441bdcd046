# Bug 136: an old disk of the first proxy founded a second cluster

Known issue: The folder that `fletch init` made can found a second cluster, if a copy of it was confirmed in its place and it was not erased. So can a snapshot of the first proxy's running machine from between `init` and its first start, if it keeps the memory, or rolls the file system back in place without a reboot. Either also takes starting it within an hour of `init` by its clock, while the real cluster cannot reach it, and two new proxies that join through it with the join token of `init`.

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

**Second fix.** A copy from before the first start has the same bytes as the original, so it still founded a second cluster. Now `init` leaves an empty file in `first-start`, and notes beside it what no copy keeps:
its device, inode and time of change, and the ID of the machine's boot. A start that does not find all of these, within an hour, waits for `confirm-disk` like a restart, and logs why. The first start erases them.
That adds waits and no trust. Copies, restored backups, machine images and cloned volumes all wait.

**Tests.** `TestADiskFromBeforeTheFirstStartFoundsNoSecondCluster`, `TestACopyOfANewFolderAdmitsOthersOnceItsDiskIsConfirmed` and `TestOnlyTheFolderThatWasJustMadeHasAFirstStart`.
The golden data folder is such a copy, so its test now confirms the disk before it asks for the tokens.

**Cost.** One more command if the first start comes after an hour, a reboot, a `chown -R` or a move to another machine. That includes Kubernetes, which may mount the volume anew or elsewhere, and `audit/machine.sh`, which copies the folder and so gives that command itself.
Kubernetes and macOS have not been tried.

**Since then.** A tester founded a second cluster with no snapshot, from the original folder that `audit/machine.sh` left in its bundle. The script now erases that folder's `first-start`.
And `fletch status` at a first proxy that waits named no command. It now reports an outage, and exits with 1.

**What is open.** An original cannot learn that a copy was confirmed in its place, so it keeps its right for the hour. The test below shows that too: it sets the original aside by a rename.
A snapshot with memory keeps all that a process can see on its machine, the boot too, and while it is cut off it hears just what the first start heard. So whatever lets the one found a cluster lets the other:
`TestASnapshotOfTheRunningMachineFoundsNoSecondCluster`. A file system that is rolled back in place, without a reboot, keeps all that is noted. So does a disk image on a system that names no boot, such as Linux without `/proc`.
For those two, a mark in memory would do, but containers share none between `init` and `serve`. Only a word from outside ends all three: to demand `confirm-disk` at every founding, which would change how every cluster is set up.
