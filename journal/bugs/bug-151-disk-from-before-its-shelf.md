# Bug 151: one disk that was older than its shelf stranded that shelf

State: fixed

Found by: a check of the promises, after the fix of bug 1

**How it showed.** All proxies restarted, one of them on a copy of its disk from before it had a replica of some shelf. That shelf was refused until an operator confirmed disks, though every proxy was up.

**Cause.** Since [bug 1](bug-01-two-old-disks.md), unsure voters need all voters to answer. A proxy without a replica answered no candidate.

**Fix.** A candidate's request starts an empty replica where a current atlas wants one, and that votes as unsure. The new leader then sends it a snapshot.

**Why it is safe.** Such a disk is just the oldest possible one. All five voters share one that has forgotten nothing with every earlier quorum, however much two disks have forgotten.
`spec/rejoin.pml` has always let a disk go back to no entry and no vote. Two guards go beyond it:
- A replica that its group has let go is empty on a good disk, and would be a third that has forgotten. It does not answer a candidate that has not committed as far as its release.
- Only one empty vote counts. Two would be safe within the bound, but would hide the loss of a write whose three disks have all gone back. So two such disks still make a shelf wait: that is part of [bug 33](bug-33-restart-after-a-lost-region.md).

**Tests.** `TestAPowerCutEndsByItselfThoughOneDiskIsOlderThanItsShelf`, `TestAnEmptyReplicaCountsOnlyIfAllVotersAnswer`, `TestTwoEmptyReplicasAreNeverAllVoters`, `TestAnErasedReplicaDoesNotVoteAmongItsFormerVoters`,
`TestDisksFromBeforeAShelfDoNotVoteAWriteAway`, and the audit's `disk-before-shelf` on real processes.

**Cost.** With three old disks, of which exactly one is from before the shelf, the shelf used to wait, and now resumes like any other with three: see [bug 3](bug-03-outdated-voters.md). A vote now carries its sender's applied index, in a field that it had.
