# Bug 233: a report that was still on its way passed for a sign of life

State: fixed

Found by: the test of [bug 210](bug-210-joins-count-a-dead-voter-of-a-shelf.md), after a change of timing

**How it showed.** Two voters of a shelf died, and a new proxy at once joined under the name of a third. It was admitted, which leaves the shelf without a quorum.

**Cause.** The join waits until each fellow voter has reported since it came. A dead voter's last report arrived just after the join, and counted.

**Fix.** Only a report that arrives over half a second after the join counts. One that is held up for longer still does, but then a voter may as well die just after the join. Neither loses a write.

**Test.** `TestJoinsCountNoVoterOfAShelfThatHasJustDied`.

**Cost.** A join under the name of a running proxy takes half a second longer.
