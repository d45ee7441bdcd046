# Bug 417: a plan in doubt that has the only copy of one shelf outranks a better log of another

State: open

Found by: reading the fix of [bug 411](bug-411-an-unpublished-plan-outranks-a-survivor.md). It has not been played on real processes

**How it shows.** A whole plan covers two shelves, and its successor is recovered before it has served. One shelf's survivor has died, and the other has got a better one.
The next plan has the first plan's values for both. The report names the better log, and the publication erases it.

**Cause.** A plan in doubt is kept or dropped as a whole, and its counts have leapt.

**A way to mend it.** Hold the next plan as in [bug 415](bug-415-a-better-log-erases-another-shelf.md). For that the controller must know the first plan's sources, which the atlas drops when it gives the successor up.

**Test.** `TestABetterLogCountsThoughAPlanInDoubtHasTheOnlyCopyOfAnotherShelf`, an expected failure.
