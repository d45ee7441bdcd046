# Bug 18: a write that took effect was answered "refused"

State: fixed
Found by: the review at 52a7f88

**How it showed.** A write ran, and its answer was lost. Its object then moved, and the next try got 422. On real processes 12 of 40 retries did.

**Cause.** That of [bug 16](bug-16-unused-id-called-reused.md). The holder found another write's refusal under this attempt's name, and answered before it had asked the archive with the true receipt.

**Fix and cost.** Those of bug 16.

**Tests.** `TestAWriteThatHasRunIsNotRefusedForAnothersAttempt`, and the retries of `TestIDsThatCountUpAreNotTakenForEachOther`.
