# Bug 1015: one forbidden watch made the others take all of a browser's connections

State: fixed

Found by: a test of the clients from outside

**How it showed.** A page began ten watches, and the rules forbade the ninth. Six watches then kept a connection each, and every read timed out.

**Cause.** A carrier that got 403 for another's key took a stream of its own for good. The watch at fault stayed in the group, so each next carrier did the same.

**Fix.** A watch that brings new keys to a group first has a trial: a stream of its own, until their first states have come. A refusal of that is its own.
If a group's keys are still refused, as after a deploy, the carrier has another trial and then joins another group. So no watch keeps a stream outside the groups.

Asking with HEAD would have been cheaper, but does not show [absent keys](bug-1017-absent-keys-starve-another-watch.md). Telling the members to check themselves fails if the one at fault is in a frozen tab.

**Tests.** "are not joined by a watch whose key is forbidden" and "get away from the forbidden key of a frozen tab" in `shared.test.ts`.

**Cost.** A user's third watch, and each later one with new keys, makes one more request and gets its first states twice.
