# Bug 1308: a first write to a stranded shelf gets 504, and not 503

State: fixed

Found by: a review of the known limits

**How it showed.** An object moved to a shelf that was then stranded. A write from a proxy that had not heard of the move ended as unknown.
A call that *found* such an object got 504 every time, since no answer ever turned its holder's arrow.

**Cause.** An arrow to a healthy region was believed, however old. The write then left before its origin could know better.

**Fix.** While a shelf is stranded, a proxy trusts an arrow only if a holder has answered it about that object since. Nobody gives objects to a stranded shelf, so one such answer is enough. Each further stranded shelf starts that afresh.

**An option that lost.** To read before every write of an outage would double the work on all healthy objects.

**Tests.** `TestEveryWriteAlongAnOldArrowToAStrandedObjectIsRefusedInTime`, `TestACallThatFindsAStrandedObjectAlongAnOldArrowIsRefused`, and for the cost `TestInAnOutageOnlyTheFirstWriteOfAHealthyObjectReadsItFirst`.

**Cost.** In an outage, each proxy's first write of each object takes a round trip more, as those without an arrow already did. A call that finds a distant object is more often handed back to its origin. A proxy remembers up to 65,536 objects.
A write that leaves before its proxy knows of the outage may still get 504.
