# Bug 990: the keys of a shelf that is being recovered are refused only at the timeout

State: fixed

Found by: the audit's `recover-review`

**How it showed.** [A shelf that has not served for 2 s](../../docs/overload.md#when-fletch-fails-fast) should give 503 within 1.5 s, and a stranded one does in 0.7 s.
Once `fletch recover` has given it up, reads took 6.0 s of their 6, and writes 3.0 of their 3. That lasts until the plan is published, so with `--review` for as long as the operator takes.
No answer is wrong, but each such request keeps a connection. It breaks TIME-3.

**Cause.** A shelf whose hint named the ended one parked the request, and did not warn its origin.

**A fix that failed.** The warning for a stranded shelf also cut short requests that came just after the publication, if the bucket's holder had yet to hear of that. `TestRecoveryFromAStaleSurvivorOrNone` caught it.

**Fix.** It warns, but the origin gives up only while it knows of an outage itself. Tests: `TestAKeyIsRefusedSoonWhileItsPlanAwaitsApproval` and `TestObjectsUnderReviewAreRefusedAtOnce`.

**A second cause.** On real processes `recover-review` still waited 6.0 s, if the key's bucket was on the lost shelf too. A lost shelf's buckets are dealt to others at once, but come only with its recovery.
So the request waited at a shelf that had no bucket, and no hint that named the lost one. In both stories the bucket happened to be alive.

While any shelf is being recovered, one that lacks a key's bucket now warns too. Test: `TestAKeyWhoseBucketIsLostIsRefusedSoon`.

**Cost.** During a recovery, a request whose bucket takes over 0.7 s to move between two live shelves gets 503, where it would have waited.
