# Bug 2501: a retirement waits for room under a clean status

State: fixed

Found by: a stress test on real processes

**How it showed.** With 2 million objects, the shelf of a proxy that had left with `--retire` was still open two minutes later. The status said that all was well.

**Cause.** A story shows the same when no successor's voters have room. Only a shelf that waited for a voter was reported. That this was the cause in the real run is likely, but was not traced.

**Fix.** The status names a shelf that waits for a successor too.

**Test.** `TestTheStatusSaysWhenARetirementWaitsForRoom`.

**Cost.** None.
