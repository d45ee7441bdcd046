# Bug 29: a replica that was rebuilt over a slow link never caught up

State: fixed

Found by: the review at 52a7f88

**How it showed.** A proxy lost its disk, behind a link of 50 Mbit/s, while its shelves were written at 2.5 MiB/s. After 420 s it had received over 2,100 MiB for 400 MiB of data, and had not caught up.

**Cause.** The leader kept only 64 MiB and an eighth of the state as log for a follower. More was written while the snapshot travelled, so the follower needed another. The leader also took a snapshot for lost if it was slower than 16 MiB/s, and the retry was sent though the first had arrived.

**Fix.** A leader keeps as much log as the state is large, which is enough over any link that can keep up with the writes. A retry that still waits when the snapshot before it has been sent is dropped. If that snapshot was lost after all, the leader tries again as before.
The log is also kept while that follower is silent, for 10 s. A change of leader still costs another snapshot.

**Tests.** `test/operators/slow_rebuild.py`, `TestAFollowerThatStallsAfterItsSnapshotNeedsNoOther` and `TestARetryIsDroppedOnceTheSnapshotBeforeItHasBeenSent`. `TestSnapshotHoldsUpNothing` wanted such a retry delivered. Its snapshots now have rising terms, and its demands are the same.

**Cost.** A leader's memory for that shelf may double meanwhile. That counts as pressure, and may refuse large writes.

**An attempt that was not enough.** With the longer log alone the script took 368 s, and with both 155 s.
