# Bug 417: a plan in doubt that had the only copy of one shelf outranked a better log of another

State: fixed

Found by: reading the fix of [bug 411](bug-411-an-unpublished-plan-outranks-a-survivor.md). It was never released, and has not been played on real processes

**How it showed.** A whole plan covered two shelves, and its successor was recovered before it had served. One shelf's survivor had died, and the other had got a better one.
The next plan had the first plan's values for both. The report named the better log, and the publication erased it.

**Cause.** A plan in doubt is kept or dropped as a whole, and its counts have leapt.

**Fix.** A plan that keeps an earlier one names that plan's sources in its report, since its values come from those. The controller compares the proxies' logs with the report, and so holds
the plan as in [bug 415](bug-415-a-better-log-erases-another-shelf.md). If the missing survivor returns, the next plan drops the first, and uses both logs.

We first meant to keep the first plan's sources in the atlas. But a recovered atlas may never have known them, whereas the plan's own log always does.
We did not rank shelf by shelf, since a plan does not say which shelf an object came from.

**Tests.** `TestAPlanIsHeldIfAPlanInDoubtHidesABetterLog`, `TestAPlanNamesTheLogsThatAPlanInDoubtWasMadeFrom`. They replace the expected failure, which asked the planner alone for the better log's value.

**Cost.** As in bug 415, the operator cannot prefer the better log if the other survivor is gone for good. And any awaited voter of that shelf that has not told the controller its log is listed with the better ones.

A second opinion found the new tests broader, but their promise weaker: the loss is no longer silent, yet with the other survivor gone it still happens, by the operator's word.

**Since then, that loss is gone.** We had thought that a plan must say which shelf an object came from. It need only say how often the object had moved, and a leap can keep that in its low 32 bits.
So a plan in doubt is now compared with a better log name by name (`recovery/earlier.go`). Once the missing survivors of a held plan are given up, the controller makes that plan an input of the next, which has both.
No format changes. The report then says `incomplete`, and the recovery takes one more fence.
Tests: `TestAPlanInDoubtGivesWayToABetterLogNameByName`, `TestAPlanInDoubtHidesNoBetterLog`, and a new case of `TestAPlanWithTheOnlyCopyOfOneShelfIsHeldWhenAnotherGetsABetterLog`.
