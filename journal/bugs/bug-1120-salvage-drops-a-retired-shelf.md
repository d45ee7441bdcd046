# Bug 1120: a salvage left out objects that its folders had

State: fixed

Found by: a test of recoveries with old disks and full memory, on real processes

**How it showed.** The only replica of an heir was from before it had inherited. All 60 objects were missing, about half of them unnamed, and the salvage ended with 0.

**Cause.** It dropped every shelf that had retired or been recovered, since its objects had lived on elsewhere. But the folders need not have that place.

**Fix.** Such a shelf's copy counts, unless a later one is found, or the name's bucket shows that it was deleted later. A plan that was discarded stays out. The report also counts the buckets of which no copy is left.

**Test.** `TestASalvageKeepsARetiredShelfsObjectUnlessSomethingLaterIsKnown`.

**Cost.** If its bucket is lost too, an object that was deleted long ago comes back from an old folder.
