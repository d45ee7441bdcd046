# Bug 258: under a backlog, costly calls that used the time last all but stopped finishing

State: fixed

Found by: a tester of the fixes of bugs 160 and 224

**How it showed.** 380 clients called a costly procedure that reads `ctx.now` at its end, with a timeout of 3 s. In 30 s, 39 calls finished. Before the fix of [bug 160](bug-160-ctx-now-after-a-freeze.md) it was 407.

**Cause.** A call spent its turn on a run without the time, which was thrown away. It then went to the end of a queue that was longer than its timeout.

**Fix.** A deferred call that takes a `ctx` waits for the check of the time before it spends its turn (`exec/timing.go`). It may do so for a second, even if its timeout ends meanwhile, since the client's retry then finds the receipt.
While the shelf [cannot tell the time](bug-224-one-clock-step-stops-calls.md), it is tried without, as before.

**Tests.** `TestCostlyCallsThatUseTheTimeLastFinishUnderABacklog` and `TestACostlyCallThatDoesNotUseTheTimeRunsWithoutIt`.

**Cost.** A deferred call that takes a `ctx` waits for one more round trip to a quorum, even if it does not use the time.
