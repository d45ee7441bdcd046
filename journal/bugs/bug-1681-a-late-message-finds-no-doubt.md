# Bug 1681: a late message reaches a proxy that has no reason to doubt it

State: fixed

Found by: a reading of [the bound on old disks](bug-1461-no-witness-is-left.md)

**How it showed.** In the simulator, where one message can be held up throughout a restore. There were two ways:

- A witness denied a commit, restarted, and then took the parcel of that commit. The restored giver still had the object.
- An answer was on its way to a proxy that counted as silent. The restored voters did not wait for that one, and served the value before it.

The second also showed once on twelve real proxies at ff1e3cd8, with most atlas voters paused. A silent proxy was paused before its answer came, and thawed after the restore. Two buyers both got 200 and version 132.

**Cause.** [A proxy doubted late messages](bug-1193-a-message-outlasts-the-inquiry.md) only if its present process had spoken as a witness.

**Fix.** From cluster version 3, a proxy that has restarted acts as if it had spoken of every shelf.
And news of a commit leaves for a proxy that inquiries excuse only once another has saved its mark. However late it then arrives, the voters cannot have gone on without it.

**An option that lost.** To have the silent proxy's second witness check the term. That proxy may not know that it counts as silent, and then asks nobody.

**Tests.** `TestAWitnessThatHasRestartedTakesNoParcelThatItHasDenied`, `TestAnAnswerOnItsWayToASilentProxyHasAWitness`, and `spec/witness.pml`, which had assumed both cases away.

**Cost.** At a proxy that has ever restarted, the first parcel or watch's state of each term of a shelf waits for one round trip. An answer to a proxy that counts as silent waits for a witness.
