# Bug 2001: a restore that spares only a follower of the taker leaves two copies of an object

State: fixed

Found by: a test of the fix of [bug 1801](bug-1801-a-newer-disk-brings-a-second-copy.md), first in the simulator. A build from before that fix has it too

**How it showed.** Six real proxies run under `pull` with 3 replicas, at cluster version 3. Five disks are copied, a write moves an object, and all proxies are killed 30 ms later.
The five start on their copies. The sixth follows the taker, and is no voter of the giver. In 2 runs of 2, some proxies then read the old value and others the new.
Both copies took writes, two writes got the same version, and the status exited with 0. With the sixth restored too, there was one copy.

Random restores of 3 to 7 proxies of eight, amid moves, ended with two copies in 8 of 180 simulated runs. The simulator's own checks were off, since they allow no lost entry.
In four of those the status had said `old_disks` of some shelves, and they were recovered. Those runs were not traced, and some of the others may be [bug 2000](bug-2000-a-second-copy-where-no-voter-waits.md). In 60 runs with at most one restored disk, none did.

A later real run may show the opposite, an object with no copy. Five proxies of six were restored amid moves, and all were then killed and started. The status said that all was well, but five keys of eight took no write in the two minutes that followed. That was seen once, and not traced.

**Cause.** By the code: the follower has the parcel in its log, but no mark of the giver, which only the taker's leader heard with it. So the giver has no witness left, and goes on as in [bug 1461](bug-1461-no-witness-is-left.md).
The taker goes on from the follower's log. Neither shelf is seen on old disks, so nobody compares their lanes.

The unanswered keys are most likely the other half. If only the giver's follower is kept, it has forgotten a parcel whose take is lost. In the simulator that key, and the next to use the lane, then took no write under a clean status.

**Fix.** From cluster version 4 the take has its giver's mark, and the forgetting has its taker's: [marks in the logs](../logged-marks.md).

**Tests.** `TestAMoveThatOnlyTheTakersFollowerKeepsLeavesOneCopy` and `TestATakeThatOnlyTheGiversFollowerKeepsLeavesNoKeyUnanswered`.
`TestRealRestoredProxiesKeepOneCopyOfAnObjectThatHadMoved` plays the first case on six real proxies. 86c36ac3 served the old value in 1 run of 4, and the giver stopped in 4 of 4 with the fix.
