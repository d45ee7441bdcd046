# Bug 1190: a witness that crashes forgets the write that it has confirmed

State: fixed

Found by: a reading of [the bound on old disks](../the-bounds.md)

**How it showed.** On four real proxies. The three voters of a shelf were copied, and a key was written through the fourth. All four were killed at once, and the voters restored. The fourth then served the value before the write, though its own disk had not gone back.

**Cause.** A witness saved its marks once a second. The save also waited behind any checkpoint, so that second was no limit.

**Fix.** A mark that arrives with an answer, a parcel or a watch's state is written in the same round, and shares the logs' sync. An answer waits for that (`markSaver`). Marks that come by gossip are still saved once a second. The format is unchanged.

**What failed on the way.** At first Raft's responses waited for the writes of marks too. With disks that take 3.2 s for a sync, `TestAShelfCanBeRecoveredThoughEachVersionOfTheAtlasTakesSeconds` then failed. They now wait only for the logs.

**An option that lost.** A witness that has crashed could refuse to answer. Then every power cut would need an operator.

**What no design can mend.** Two pairs of runs look the same to every proxy that takes part.
- A: the power fails everywhere. B: the disks are copied, a write commits, and every disk that has it or its mark is restored. Whatever resumes in A loses the write in B.
- A again, and C: the disks are copied, a proxy joins, and confirms a write. The others are restored, and it is cut off for longer than they wait. Any wait that ends in A ends in C. So the 5 s could be longer, but must be finite. A proxy that was dead when the copies were made can be named, and [is waited for](bug-1462-an-old-atlas-excuses-a-witness.md).

**Test.** `TestAShelfWhoseDisksAllWentBackStopsIfAnyProxyKnewOfTheWrite`, "its origin, which crashed as it answered".

**Cost.** An answer from another proxy that tells of a new commit waits for one sync at the client's proxy. That includes reads of busy shelves. So a slow disk now slows its proxy's own clients, until it [diverts them](bug-1282-a-slow-disk-keeps-its-clients.md).
Each such sync writes the whole table, about 20 bytes for each shelf. The effect on a sale's throughput has not been measured.
