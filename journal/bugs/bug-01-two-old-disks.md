# Bug 1: two old disks lost a confirmed write, though all five voters answered

State: fixed

Found by: the review at 52a7f88

**How it showed.** Two voters came back from copies, and the one good voter with the last write started half a second later. A seat that had been sold was read as free.

**Cause.** After a grace, any four voters of five could act, though two were unsure. The grace ran from when the candidate had lost its leader, so it could be over before the others started.

**Fix.** A group acts on a majority of sure voters, or on all voters, in each half of a joint configuration. No timer can be right, since the late voter may be the only one that remembers.
`fletch status` and `fletch safe-to-stop` name the wait, and its ways out: start the missing voter, confirm disks, or as a last resort recover.

**Tests.** `TestFiveRealVotersOutvoteTwoOldDisksThoughTwoStartEarly` on real processes; `TestFiveVotersThatAnswerWithinASecondOutvoteTwoOldDisks`, `TestOldDisksAreOutvotedIfAllVotersAnswerHoweverLongTheyWereAway`,
`TestAfterAPowerCutFiveOutvoteTwoOldDisksThoughTwoVotersStartEarly`, `TestTwoOldDisksCannotReviveADeposedLeader` and `TestTheStatusLeadsOutOfEveryWaitForUnsureVoters`, which with `-v` prints the cost of each case.
`TestNoVoterOfAShelfThatWaitsForUnsureVotersIsSafeToStop` checks the forecast.

**Cost.** Availability. While one voter is missing, two that restart together stop a shelf. So does a power cut after which one proxy stays down or returns empty: in five regions of three, 6 of 15 objects were refused, and none before.
In a trial, 40 of 1,000 seeds ended in such a wait. The simulator now has an operator for it (`confirmForTheLost`), who acts only where the old rule would have elected, and never confirms an old disk.
Tests that demanded a leader from four unsure voters now demand none, until the fifth starts or disks are confirmed.

**Attempts that failed.** Each of these lost a write:
- Letting any number of empty replicas complete "all voters" (`TestDisksFromBeforeAShelfDoNotVoteAWriteAway`). One may: see [bug 151](bug-151-disk-from-before-its-shelf.md).
- Not waiting for a removed voter ([bug 31](bug-31-remove-of-a-needed-voter.md)).
- A witness outside the data folder, which tells a restart from a restore by the boot ID. It goes back with the disk when a machine's snapshot is reverted.
