# Bug 33: after a region is lost, a restart strands shelves

State: fixed, to a bound

Found by: the review at 52a7f88

**How it showed.** Ten minutes after one of three regions was lost, a rolling restart left 6 of 9 objects refused until an operator confirmed disks. A power cut that erases a region does the same.
After that power cut no token is taken, so each printed command was refused, and had to be rewritten and run on its own proxy's machine.

**Cause.** The controller planned nothing in two regions, so a shelf kept a bare majority. A voter that restarts is unsure, and the others are then no quorum.

## What is fixed
- **Each live region gets two voters, and a lost one keeps the fifth place.** Every majority still spans two regions, and one proxy at a time may restart.
  That place goes to a proxy that really votes, by the leader's report: if the region died piecemeal, the plan may name a newcomer that never did.
  Tests: `TestARollingRestartLongAfterARegionWasLostNeedsNoOperator`, `TestAShelfGetsAFourthVoterThoughItsRegionDiesPiecemeal`.
- **A group of three gets five places too,** and under `--replicas 3` goes back to three with the third region. Before, such a shelf could bear no restart however long ago the loss was.
  Tests: `TestWithThreeReplicasARestartAfterARegionIsLostStopsNothing`, `TestSpareVotersAfterARegionIsLostTakeOnlySpareMemory`.
- **Where no token can be judged, `fletch status` prints one command, which works as printed** on the machine of the proxy that answered. That proxy passes the word on to the others, for their present runs only. This takes cluster version 3.
  Tests: `TestTheCommandThatIsPrintedAfterAPowerCutWithoutARegionWorks` on real processes, and the stories in `confirm_test.go`.

## The bounds
[`spec/region.pml`](../../spec/region.pml) asks which survivors can all be ignorant of a confirmed write. It has no election, so it speaks for every design in which any sure majority serves.
Of five voters, three sure ones cannot, and all five cannot. Every other case can, so no weaker rule than Fletch's is safe. In each pair below, the survivors have the same disks and hear the same.

**A restart beside a bare majority, or a power cut from which a region does not return.** This binds every design until the survivors have committed something after the loss. Fletch takes ten seconds or more, since it first builds a fourth voter.
> A: Tokyo is lost, and a voter in Osaka restarts on its own disk.
> B: that voter and Tokyo's confirm a write to a client in Tokyo. Before anybody else hears of it, Tokyo is lost, and the voter restarts on a copy from just before.

Whatever serves in A answers with the old value in B. It takes one old disk. With a fourth voter it takes two, for two that restart together.
`TestNothingShowsWhetherAPowerCutThatErasedARegionLostAWrite` plays both, and compares the survivors' logs.

**Two disks from before their shelf.**
> A: after a power cut, two voters are empty, and three have their own disks. B: a write was on those two and on a third, whose disk is a copy from before it.

B is `TestDisksFromBeforeAShelfDoNotVoteAWriteAway`. It is beyond the two old disks that are outvoted, but to serve there is a wrong answer all the same.
So this bound is not the model's, which has only two old disks. It holds only if no third may ever lose a write silently.

**The command needs some proxy's machine.**
> A: the power fails, Tokyo stays away, and an operator shows her token. B: that token was revoked while Seoul was cut off, Osaka's disks are copies from before, and a thief shows it.

That holds for any credential that can be revoked: `TestThreeOldDisksInABareMajorityLetNoRevokedTokenRepairAnything`.

**Not a bound:** two restarts together once the lost proxies have been removed. That was [bug 1470](bug-1470-a-removed-voter-is-waited-for.md).
Nor is one restart after that removal, where no proxy is free to be a fourth voter: [bug 1551](bug-1551-one-restart-without-a-fourth-voter.md).

## Options that lost
| Option | Why |
|---|---|
| Confirm only once two disks outside each region have the write | A shelf would stop when two unrelated voters fail, and a region with one voter still could not restart |
| Let only the survivors count | Safe, but it [trades this outage for another](../survivors.md) |
| A voter that stops gracefully tells the others what its disk has | [Loses a write](../survivors.md#a-farewell) after a truthful `confirm-disk` |
| A witness outside the data folder | Ended such waits after a mere kill, and lost a write: [bug 1](bug-01-two-old-disks.md) |

**Cost.** While there are two regions, a shelf has four live replicas. Under `--replicas 3` that is twice as many as it would have, so those [fill a proxy only to half of its share](bug-1550-spare-voters-take-the-room.md), and a shelf that finds no room stays as it was.
A shelf's report has a new field, and there are two new messages. Whoever can write to one proxy's folder can confirm the disks of all.
