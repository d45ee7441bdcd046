# Bug 411: a plan that had never served outranked a better survivor

State: fixed

Found by: a tester of the rebuilt recovery, on real processes. It was never released

**How it showed.** A plan from a stale survivor was waiting for approval. The atlas was recovered without one of its successor's voters, and the voter with the best log came back. The next plan named that log, and revived the first plan's values. A confirmed delete was undone.

**Cause.** A successor in doubt is recovered like any shelf. Its counts have leapt, so its copies beat those of every survivor. That is right only if clients have seen it.

**Fix.** A successor logs its fences as it opens. If one in doubt has none in its log, that log has only the plan, and counts as empty. Reading this also showed that a published successor whose survivor had half the plan counted as empty. It now keeps its objects, and loses only its buckets.

**Test.** `TestAPlanThatHasNeverServedDoesNotOutrankABetterSurvivor`, `TestWhatASuccessorInDoubtHasLeft`, `TestHalfAPlanKeepsItsObjectsAndDeniesNoOthers`.

**Cost.** If the first plan's survivor is among those that `recover-atlas` gives up, its data is lost, though that plan had a copy.
