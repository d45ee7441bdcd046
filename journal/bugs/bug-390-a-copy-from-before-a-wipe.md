# Bug 390: a proxy that was wiped, and then rolled back to before the wipe, stays out

State: fixed

Found by: `rough-day` on 40 real proxies, at 1261a67a

**How it showed.** A holder was wiped and joined again. A later fault put back a copy from before the wipe, and the proxy exited with "this disk's proxy has been removed from the cluster". The history was right, but the run failed.

**Cause.** The exit was deliberate. A join under a used name puts out whoever has it, and a supervisor restarts a proxy that has left for ever.

**Fix.** Such a proxy asks to join with a new key, and names the life that its disk is of. The atlas's leader admits it only if
- that life ended by a join under its name, and not by an operator's word;
- the name's present owner has the same address, and is not leaving;
- that owner has been silent for 3 s. If it reports meanwhile, the refusal is final.

Only then are the old store and key moved to `outlived/`, over any earlier ones.

**Options that lost.**
- *Empty the folder and join as usual.* That puts out a successor that runs, and undoes a removal.
- *Only demand silence, at any address.* An old machine whose supervisor keeps restarting it would put out its replacement at that one's first restart.
- *Move the folder first.* After a refusal the next start would find it empty, and make an ordinary join.

**Tests.** `TestAProxyThatWasWipedReturnsOnACopyFromBeforeThat`, `TestAnOutlivedDiskPutsOutNoSuccessorThatAnswers` and `TestAnOutlivedDiskStaysOutOnceAnOperatorHasRemovedItsName`, on real processes.

**Cost.** The return takes up to 3 s longer than one with an empty disk. The folder keeps one old store. At cluster version 1 it still needs an operator, since an old seed would take its request for an ordinary join.
We first read that version from the old disk, so no copy from before the upgrade returned. It now comes from the peer that tells of the removal (`TestARemovedProxyLearnsTheClusterVersion`).
