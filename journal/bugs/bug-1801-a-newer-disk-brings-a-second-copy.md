# Bug 1801: a newer disk that returns after a partial restore can leave two copies of an object

State: fixed

Found by: a sale under faults, with a record of its clients' requests, on real processes

**How it shows.** Eight proxies of nine were restored from copies during a sale. The status said `old_disks`, and all eight got their newer disks back, as it advises.
One shelf then elected a leader each second for good, and each stopped for "a second copy of an object". The status exited with 0.

On six idle proxies under `pull`, it showed in 5 runs of 5. A write moved an object while the one proxy that is not restored was cut off for a moment. Without that cut, all was well.
- Some proxies read the old value and others the new. Both copies took writes, so two writes got the same version. The status said that every shelf was whole.
- In the one run that tried it, the next object that moved between the two shelves was gone, and its reads got 503. It had been written after the disks were back.

**Cause.** The proxy that is not restored votes in the giver, and lacks its last entries. Their other witnesses have gone back, so the giver goes on from that log, as in [bug 1461](bug-1461-no-witness-is-left.md). Its newer logs give way when they return.
The taker stops instead, and goes on from its newer disks, which have the parcel. So the lane's two ends disagree, and nothing compares them. By the code, the giver uses that parcel's number again, and the taker confirms the next parcel as a copy.

**Fix.** The giver cannot tell that it has lost anything, but it can tell that a possible witness has. From cluster version 3, each answer to an inquiry has the ends of its sender's logs, and its marks of all shelves.
If most voters of another shelf answer, and no log has a mark that was known before the question, that shelf has gone back. The unsure voters then wait (`node/neighbours.go`), and the status says `no_partner`.
- If that shelf is recovered, they go on, and the recovery goes by their log.
- If it gets a leader again, they ask all witnesses anew. The newer disk may be a follower's, which has the parcel but no mark of its giver. So they also compare their lanes with that leader's, and say `old_disks` if they lack a move.
  They have not served meanwhile, so no number has been used again, and a lane needs no digest.

[Marks in the logs](../logged-marks.md) have since replaced the comparison of lanes, and the voters no longer go on by themselves after a recovery.

**Options that lost.** Neither was built.
- To stop the giver once a taker shows a number that it has not given. By then it has confirmed writes on the old copy, and may have used the number again.
- To refuse the taker's newer disks. That loses the writes which they were brought back for.

**Cost.** While one shelf is stopped on old disks, so is every shelf with a majority of restarted voters. In the case above that is six shelves of six, where it was one. Each asks all proxies again once a second.
An answer to an inquiry grows by about 20 bytes for each shelf of the cluster. An ordinary failover asks nobody, as before.
Lanes were at first compared only as far as the candidate had applied its log, which was [bug 1960](bug-1960-a-sound-shelf-passes-for-old-disks.md).

**What it does not cover.** These are [bug 2000](bug-2000-a-second-copy-where-no-voter-waits.md).
- Cluster version 2, and an operator who confirms disks that are copies.
- The wait is in memory. Say that only a follower's newer disk of the taker returns, and the giver's voter with the longest log starts on its old copy after that. It then compares no lanes.
- A taker of which most voters are silent, and excused, is not seen to have gone back.

No Spin model was written. The rule only withholds votes that counted before.

**Test.** `TestANewerDiskThatReturnsLeavesOneCopyOfAMovedObject`, `TestRestartedVotersWaitForAShelfOnOldDisksAndThenLoseNothing` and `TestRestartedVotersAreRecoveredWithTheShelfOnOldDisks`.
On six real proxies the first case now ends with the new value at all of them, and one sequence of versions.
