# Bug 335: erased voters confirmed the stale reads of a frozen leader

State: fixed

Found by: a tester of the core

**How it showed.** By reading, and then in a story with three replicas and no old disk. A holder is frozen with its monotonic clock. The shelf goes on without it,
replaces its two other voters, which erase their replicas, and later plans them again. They hear the thawed holder's heartbeats before any later leader, and its appends are lost.
It then read 0 after 1 had been acknowledged.

**Cause.** An erased replica has forgotten its term, so the empty one that follows it echoed any leader's stamps. It is unsure, but the deposed leader heard "all voters".
Candidates and snapshots were held against `Vote.Erased`, and heartbeats were not. No write could commit: an empty replica acknowledges nothing before it has a snapshot.

**Fix.** An empty replica echoes no stamp until the leader of that term has named a commit index that reaches `Vote.Erased`. A leader from before the erasure never can.
It still answers, since a later leader's heartbeats name no commit either, and its appends wait for an answer.

A limit of one empty replica, as for votes, would not do: with five voters, one erased replica and two old disks are three that have forgotten.

**Test.** `TestErasedVotersDoNotReviveAFrozenHolder` and `TestErasedReplicasConfirmNoReadOfADeposedLeader`.
`TestAnErasedReplicaKeepsALaterLeaderInOfficeWhileItIsEmpty` holds the other side.

**Cost.** None that matters: a replica that is taken back in is a learner until it has caught up, and a learner's echoes do not count. No format changes.
