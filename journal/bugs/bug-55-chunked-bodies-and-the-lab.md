# Bug 55: a chunked body was too cheap at the door, and the lab hid failed operations

State: fixed

Found by: the review at 52a7f88

**How it showed.** The same bytes cost 132 at the door with their length, and 4 in a chunk. `fletch-lab attack ids-backdated` exited with 0 though 372 of the neighbour's operations failed.

**Cause.** The door took an unknown length for 0. Under an overload the lab skipped the neighbour's failures together with its waits.

**Fix.** A chunked body is read before the door. To charge it the most instead would starve small honest ones. The lab always judges failures. All 372 were diversions, so in those attacks the neighbour follows one diversion, as every client does.

**Tests.** `TestAChunkedBodyEarnsNoPlaceAtTheDoor`, `TestAFailedOperationIsAViolationUnderAnOverloadToo`.

**Cost.** A chunked body is read even if the door then refuses it. The throttle charges its bytes.
