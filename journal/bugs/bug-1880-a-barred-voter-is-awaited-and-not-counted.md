# Bug 1880: a barred voter was waited for, and its answer never counted

State: fixed

Found by: a random test of the fix of [bug 1470](bug-1470-a-removed-voter-is-waited-for.md), on one group in memory. No release had it.

**How it showed.** After random removals, removals that were taken back, and restarts, 15 runs of 60 ended without a leader though all voters ran.

**Cause.** A group does without a voter in two steps. Between them it still waited for that voter, as one of "all voters", and threw its answers away. If most voters restarted then, nobody could be elected, and so nobody could take the next step.
A barred voter could not lead either. If its log was the longest, it refused all others their votes.

**How real proxies can get there.** Only narrowly, and it was not seen on any. Peers refuse a removed proxy, and a group that stops between the steps then waits for it as it did before bug 1470.
To make a difference, a recovery of the atlas must lose the removal, the proxy must return, and most voters must have restarted between the two steps, on the way out or back. The leader takes those one after the other.

**Fix.** A barred voter's answer counts as an unsure one's does: toward all voters, and toward no majority. It can lead if all voters elect it. Such a quorum includes all the other voters, so it is no weaker than that of an excused voter's group.
None of 178 runs of the random test then ended without a leader.

| Option that lost | Why |
|---|---|
| Stop waiting at the first step | It loses a write (`BREAK_BAR_FIRST` in `spec/barred.pml`) |
| Only count its answers | The longest log may still be its own (`BREAK_BARRED_LEADS`) |

**Tests.** `TestAPowerCutEndsByItselfWhileAVoterIsOnlyBarred` and `TestAPowerCutEndsByItselfThoughABarredVoterHasTheLongestLog`. The model now also asks whether somebody can be elected.

**Cost.** None is known.
