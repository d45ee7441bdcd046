# Bug 416: a successor that was silent for 15 s was discarded, though its plan had the only copy

State: fixed

Found by: looking for every place that discards a plan, after [bug 415](bug-415-a-better-log-erases-another-shelf.md). It was never released

**How it showed.** A plan was waiting for approval when its survivor died. The successor then had no leader for a while. It was retired, and its replicas erased the plan.

**Cause.** A hidden successor timed out like any shelf that has never been open. The survivor is often one of its voters, so with three replicas one more pause is enough.

**Fix.** It times out only if its plan can be made again. Otherwise it is stranded, and the recovery says that it waits for it. The operator starts its voters, or recovers it in its turn, as a successor in doubt.

**Test.** `TestASilentSuccessorWithTheOnlyCopyIsKept`.

**Cost.** A successor that is recovered so makes the report say `incomplete`, though it has never served.
