# Bug 16: a write with an ID that nobody had used got 422

State: fixed
Found by: the review at 52a7f88

**How it showed.** A service counted its UUIDs up by 1, as RFC 9562 allows. The holder refused one write for memory, and told the next that its ID was "reused": 15 times in 40.

**Cause.** A refusal is stored under a name for the attempt. That was the ID XOR the request's number. Both count up, so two attempts often had one name.

**Fix.** The name is a SHA-256 of the ID, the origin and the number (`attemptID`).

**Tests.** `TestAnIDThatNobodyHasUsedIsNotCalledReused`, and on real processes `TestIDsThatCountUpAreNotTakenForEachOther`.

**Cost.** A short SHA-256 for each write, not measured. The stored names of refusals differ from those of earlier builds.
