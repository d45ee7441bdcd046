# Bug 1860: a feed or a backup shows a write that has no witness

State: fixed

Found by: a reading of [the bound on old disks](bug-1461-no-witness-is-left.md)

**How it showed.** In the simulator, while no witness heard of a shelf's commits, a consumer got the change and a backup got its part. Voters that were restored then would have gone on without that write.
On six real proxies whose only witness was paused for 0.35 s, a feed showed a write after 0.04 s. It now does after 0.36 s.

**Cause.** Both leave by the shell, from any replica, and so passed none of the core's waits for [a second witness](bug-1460-a-voter-is-its-own-witness.md).

**Fix.** From cluster version 3, a keeper sends records only once its replica's commits have a witness (`changefeed/witnessed.go`). A replica gives out its part of a cut only once the marker has one. That covers feeds' snapshots too.

**Tests.** `TestAFeedShowsNoChangeBeforeItHasAWitness` and `TestABackupGetsNoPartBeforeItHasAWitness`.

**Cost.** A page with records takes a call to each keeper's core. If the shelf has committed since that keeper last asked, it also takes a round trip to the witness and a sync there. A part is ready later by that much, and up to 50 ms.
