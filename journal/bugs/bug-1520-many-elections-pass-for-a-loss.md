# Bug 1520: a replica that has missed 128 elections reports a loss, and keeps erased values

State: fixed

Found by: a test of the fix of [bug 1316](bug-1316-a-snapshot-overwrites-a-differing-log.md)

**How it showed.** On five real proxies, where a dead voter cannot be replaced. One was down while the others restarted in turn, until its shelf had had 140 leaders. A key was erased.
When it returned, it logged that the group had lost committed entries, and set its log aside. `erase --wait` succeeded, and the value was still in `store/aside`. With 10 leaders none of that happened.

**Cause.** A snapshot listed the last 128 terms, and a replica that was older than all of those was taken to be of another history.

**Fix.** A log is set aside only if the list proves that. A full list drops the old term that rose least, and not the oldest.
Restored voters leap to a term from the wall clock, so the place where two histories part stays listed. What a thinned list cannot prove is part of [bug 1461](bug-1461-no-witness-is-left.md).

**An option that lost.** Only to drop the rule. Bug 1316 would be back after any 128 elections.

**Tests.** `TestAReplicaThatMerelyMissedSomeTermsSetsNothingAside` and `TestAReplicaOfAForgottenTermSetsItsLogAsideBeforeASnapshot`, each with 300 elections.

**Cost.** None in time or space.
