# Bug 1067: `reject("")` differs between `fletch test` and a cluster

State: fixed

Found by: a test of an application engineer's work

**How it showed.** A test saw the reason `""`, and a client `the procedure said no`.

**Cause.** The HTTP API filled in the empty detail.

**Fix.** `reject` does that itself.

**Test.** `TestAnEmptyReasonIsFilledInWhereverTheCallRuns`.

**Cost.** A test that expects the empty reason must now expect what a cluster says.
