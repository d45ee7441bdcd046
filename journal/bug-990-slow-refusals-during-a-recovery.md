# Bug 990: the keys of a shelf that is being recovered are refused only at the timeout

State: fixed in part

Found by: the audit's `recover-review`

**How it showed.** [A shelf that has not served for 2 s](../docs/overload.md#when-fletch-fails-fast) should give 503 within 1.5 s, and a stranded one does in 0.7 s.
Once `fletch recover` has given it up, reads took 6.0 s of their 6, and writes 3.0 of their 3. That lasts until the plan is published, so with `--review` for as long as the operator takes.
No answer is wrong, but each such request keeps a connection. It breaks TIME-3.

**Cause.** A shelf whose hint named the ended one parked the request, and did not warn its origin.

**A fix that failed.** The warning for a stranded shelf also cut short requests that came just after the publication, if the bucket's holder had yet to hear of that. `TestRecoveryFromAStaleSurvivorOrNone` caught it.

**Fix.** It warns, but the origin gives up only while it knows of an outage itself. Tests: `TestAKeyIsRefusedSoonWhileItsPlanAwaitsApproval` and `TestObjectsUnderReviewAreRefusedAtOnce`.

**What is left.** On real processes `recover-review` still waited 6.0 s at 8d67ad8, so the stories do not cover its case. That is not traced, and no test in CI shows it.
