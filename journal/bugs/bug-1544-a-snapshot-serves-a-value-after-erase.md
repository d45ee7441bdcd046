# Bug 1544: a snapshot served a value after `erase` had answered

State: fixed

Found by: a test of the fixes of erasure from outside

**How it showed.** A snapshot was cut, and a key was erased. A page that was asked for 10 s later had the value.

**Cause.** The fix of [bug 1410](bug-1410-feeds-serve-values-during-an-erasure.md) left out snapshots. They were masked only once the erasure had been done, minutes later.

**Fix.** The erasures under way also mask the snapshots that were cut before they began.

**Test.** `TestAnErasureHidesItsObjectsInEarlierSnapshotsFromItsBeginning`.

**Cost.** A follower of 4fe11fcb meets [bug 1401](bug-1401-an-erased-object-ends-a-follower.md) in short snapshots too.
