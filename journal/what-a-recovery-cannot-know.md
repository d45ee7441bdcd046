# What a recovery cannot know

Two costs of a recovery looked like choices. For each, here are two runs that no design can tell apart.

## The last writes of a majority that is cut off
A shelf has the voters A to E. D and E are in one region.

1. That region dies. A, B and C confirm a write, as they must: Fletch promises to go on without a region.
2. That region is only cut off. A, B and C confirm the same write. Then they are cut off in their turn, for good, and D and E are back.

Up to the confirmation, A, B and C see the same in both, and so does every proxy outside that region. Afterwards, in the second run, the rest cannot tell them from dead ones, and no disk of theirs has the write.
So the shelf either waits, or goes on without it. Fletch waits, for ever. Only an operator who accepts the loss ends that, and with `--review` a voter that returns before the approval still brings the write back.

What is a choice is how long such a majority goes on confirming after the last cut.

| Option | |
|---|---|
| No time: every write waits for most proxies | It costs every checkout a round trip across the world, and the second run still loses its write, which came before that cut |
| A shorter permit than 10 s | It would change little. A proxy without a current atlas refuses its clients after 2 s anyhow. On real processes the last lost write was confirmed 1.7 s after the cut, and a shelf can be given up only after 6 s of silence. But a shelf that misses one voter would stop at each failover of the atlas |
| Every write waits for all voters | That loses nothing, and stops at the first fault of any |

So the permit stays as it is.

## A new ID without the new epoch
1. While clocks are ahead, an ID dated T runs on a shelf. It creates or writes its first key there, and also writes a key that then moves away. The shelf is lost with every trace of that ID. At T its retry comes.
2. The shelf is lost, and at T the same ID is made and sent for the first time. The other key got its value from another operation.

The requests are the same bytes, and the disks that are left are the same. To run it would run it twice in the first. That holds for a bare UUID and for an earlier epoch alike,
on every recovered key, and on every new key of a rebuilt bucket, since the lost shelf may have created it. [Bug 69](bugs/bug-69-retry-after-a-recovery.md) has two attempts that failed.
It does not hold for the other keys of a restored cluster, which is [bug 1151](bugs/bug-1151-a-restored-cluster-refuses-bare-ids.md).
