# Bug 411: a plan that had never served outranked a better survivor

State: fixed

Found by: a tester of the rebuilt recovery, on real processes. It was never released

**How it showed.** A plan from a stale survivor was waiting for approval. The atlas was recovered without one of its successor's voters, and the voter with the best log came back. The next plan named that log, and revived the first plan's values. A confirmed delete was undone.

**Cause.** A successor in doubt is recovered like any shelf. Its counts have leapt, so its copies beat those of every survivor. That is right only if clients have seen it.

**Fix.** A successor logs its fences as it opens. A log without those has only the plan. It counts as empty if the new inputs have as good a log for each of its sources. At first it always did, and the same tester then lost every object: the plan had the only copy, since its survivor had died. Reading this also showed that a published successor whose survivor had half the plan counted as empty. It now keeps its objects, and loses only its buckets.

**Test.** `TestAPlanThatHasNeverServedDoesNotOutrankABetterSurvivor`, `TestWhatASuccessorInDoubtHasLeft`, `TestHalfAPlanKeepsItsObjectsAndDeniesNoOthers`.

**Cost.** A plan for several shelves is kept or dropped as a whole. If one of its survivors is gone, a better log of another shelf cannot be used, and the next plan is held ([bug 417](bug-417-a-plan-in-doubt-hides-a-better-log.md)). Half a plan is always dropped.
