# Bug 1801: a newer disk that returns after a partial restore can leave two copies of an object

State: open

Found by: a sale under faults, with a record of its clients' requests, on real processes

**How it shows.** Eight proxies of nine were restored from copies during a sale. The status said `old_disks`, and all eight got their newer disks back, as it advises.
One shelf then elected a leader each second for good, and each stopped for "a second copy of an object". The status exited with 0.

On six idle proxies under `pull`, it showed in 5 runs of 5. A write moved an object while the one proxy that is not restored was cut off for a moment. Without that cut, all was well.
- Some proxies read the old value and others the new. Both copies took writes, so two writes got the same version. The status said that every shelf was whole.
- In the one run that tried it, the next object that moved between the two shelves was gone, and its reads got 503. It had been written after the disks were back.

**Cause.** The proxy that is not restored votes in the giver, and lacks its last entries. Their other witnesses have gone back, so the giver goes on from that log, as in [bug 1461](bug-1461-no-witness-is-left.md). Its newer logs give way when they return.
The taker stops instead, and goes on from its newer disks, which have the parcel. So the lane's two ends disagree, and nothing compares them. By the code, the giver uses that parcel's number again, and the taker confirms the next parcel as a copy.

**What is left to try.** No fix was attempted. The giver cannot tell that it has lost anything until the newer disks return, by the argument of bug 1461. From then on a taker could prove it, since it has taken a number that the giver has not given.
The giver would have to stop until it is recovered, which takes a new message and a new cause in the status. The numbers alone prove nothing once it has used them again, so a lane needs a digest too.

**Test.** `TestANewerDiskThatReturnsLeavesOneCopyOfAMovedObject` is expected to fail.
