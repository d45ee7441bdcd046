# Bug 990: the keys of a shelf that is being recovered are refused only at the timeout

State: open

Found by: the audit's `recover-review`

**How it shows.** [A shelf that has not served for 2 s](../docs/overload.md#when-fletch-fails-fast) should give 503 within 1.5 s, and a stranded one does in 0.7 s.
Once `fletch recover` has given it up, reads took 6.0 s of their 6, and writes 3.0 of their 3. That lasts until the plan is published, so with `--review` for as long as the operator takes.
No answer is wrong, but each such request keeps a connection. It breaks TIME-3.

**Cause.** Not traced. The guess is that a shelf which has been given up no longer counts as stranded, and nor does its hidden successor.

**Test.** `TestAKeyIsRefusedSoonWhileItsPlanAwaitsApproval`, an expected failure.
