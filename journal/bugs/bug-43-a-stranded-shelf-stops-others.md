# Bug 43: one stranded shelf stopped operations on healthy ones

State: fixed
Found by: the review at 52a7f88

**How it showed, and why.** There were four ways.

| | Cause | Fix | Test |
|---|---|---|---|
| A proxy whose own shelf was stranded could not write | Its stand-in was picked among all shelves, the stranded one too | It is picked among those that serve | `TestAProxyWhoseOwnShelfIsStrandedStillWritesElsewhere` |
| One old retry held up everybody | It waited for a stranded archive, and as the oldest waiter kept its object | It keeps nothing meanwhile | `TestARetryThatWaitsForAStrandedArchiveHoldsUpNobodyElse` |
| A healthy object could not be found | Without an arrow, only its bucket knew the way | The request tries the hub of the bucket's region. Meanwhile its proxy asks all others who has the object, for the next try | `TestAnObjectOnAHealthyShelfDoesNotWaitForItsBucket`, `TestAnObjectAbroadDoesNotWaitForItsBucketAfterRestarts` |
| Writes to the stranded shelf got 504 each time, not 503 | An origin read first only if the object seemed to be in that region | It also does so without an arrow, and after a warning | `TestAWriteToAStrandedShelfIsRefusedWhereverItsBucketIs`, `TestAWriteThatWasWarnedOfAStrandedShelfIsRefusedNextTime` |

**What that left.** A first try along an old arrow got 504: [bug 1308](bug-1308-a-first-write-to-a-stranded-shelf-is-unknown.md). A failover waits for a stranded partner: [bug 1307](bug-1307-a-stranded-shelf-stops-a-neighbour.md).

**Cost.** During an outage, writes without an arrow take a round trip more, and each proxy may send all others one message a second, `Search`, which is new.
A proxy seeks 32 objects a second, so among very many names whose bucket is stranded, one may need several tries.

**What failed.** The hub alone: its arrows are lost when it restarts.
