# Bug 1316: a snapshot overwrites a log that has lost writes

State: fixed

Found by: a review of the witnesses

**How it shows.** A group has lost writes to old disks, with no witness, and has gone on. A disk that has those writes returns. If the leader's log still reaches back to them, that log is set aside for the operator. After 500 further entries it is overwritten, with no error.

**Cause.** The replica is sent a snapshot from beyond its log's end, and so cannot tell that its history differs.

**Fix.** From cluster version 3, a snapshot says where [up to 128 terms](bug-1520-many-elections-pass-for-a-loss.md) began. A replica whose last commit is not in that history sets its log aside.

**What failed on the way.** The test still failed, since a disk learns that an entry has committed only with the next. The lost write was the last, and looked like the uncommitted end that any power cut leaves.
A replica now starts from its proxy's own mark, which is saved within a second. An entry of whose commit the disk has no trace is still overwritten, as Raft must.

**Tests.** `TestAReplicaOfAForgottenTermSetsItsLogAsideBeforeASnapshot`, which now gives the disk one of those two traces, and `TestAReplicaThatMerelyMissedSomeTermsSetsNothingAside`.

**Cost.** At most 2.5 kB in each snapshot.
