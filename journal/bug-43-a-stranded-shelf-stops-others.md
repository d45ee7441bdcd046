# Bug 43: one stranded shelf stopped operations on healthy ones

State: fixed, to a bound
Found by: the review at 52a7f88

**How it showed, and why.** There were four ways.

| | Cause | Fix | Test |
|---|---|---|---|
| A proxy whose own shelf was stranded could not write | Its stand-in was picked among all shelves, the stranded one too | It is picked among those that serve | `TestAProxyWhoseOwnShelfIsStrandedStillWritesElsewhere` |
| One old retry held up everybody | It waited for a stranded archive, and as the oldest waiter kept its object | It keeps nothing meanwhile | `TestARetryThatWaitsForAStrandedArchiveHoldsUpNobodyElse` |
| A healthy object could not be found | Without an arrow, only its bucket knew the way | The request tries the hub of the bucket's region. Meanwhile its proxy asks all others who has the object, for the next try | `TestAnObjectOnAHealthyShelfDoesNotWaitForItsBucket`, `TestAnObjectAbroadDoesNotWaitForItsBucketAfterRestarts` |
| Writes to the stranded shelf got 504 each time, not 503 | An origin read first only if the object seemed to be in that region | It also does so without an arrow, and after a warning | `TestAWriteToAStrandedShelfIsRefusedWhereverItsBucketIs`, `TestAWriteThatWasWarnedOfAStrandedShelfIsRefusedNextTime` |

**The bound.** A first try along an old arrow to a healthy region gets 504, which is true: `TestAWriteAlongAnOldArrowToAStrandedObjectIsUnknownOnceAndThenRefused`.
In one run the object is where the arrow says, and the write must leave. In another it has moved to the stranded shelf, and the origin has heard just the same.
Once it has left, a late copy may reach that shelf on its return, and only the object's holder could record a refusal.
A write can be refused only before it leaves, and its origin has no reason to doubt the arrow. It would have to read first for every write of the cluster while any shelf is stranded.
That doubles the wait and the work of all healthy objects during an outage, which is the very harm of this bug, so it was not taken.

**Cost.** During an outage, writes without an arrow take a round trip more, and each proxy may send all others one message a second, `Search`, which is new.
A proxy seeks 32 objects a second, so among very many names whose bucket is stranded, one may need several tries.

**What failed.** The hub alone: its arrows are lost when it restarts.
