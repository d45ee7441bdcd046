# Why a proxy fell over at two thirds of its core

**The problem.** In `fletch-lab capacity`, six one-core proxies were 64% busy and refused nothing at 26,750 operations a second. At 29,960 a fifth of the attempts failed, and at 1.4 times the held rate a third was served.
**The fall now begins one or two steps later and is less steep, but it is still there.**

## The cause
We read each proxy's metrics every second, and cut profiles into quarters of a second. Each fall that we traced began with a garbage collection, which took half of the one core. The proxy then made that worse.

| What happened | Now |
|---|---|
| Each request at the door held a goroutine and about 25 kB. Goroutines went from 4,800 to 7,300 in a second, and allocation from 30 to 95 MB a second | it keeps only its bytes, and is parsed again at its turn |
| As soon as anybody waited, quotas of 64 made batches a third of the size, so capacity fell | a backlog with short polls earns 128 for normal priority and 320 for low |
| Reads alone gave way. They are a sixth of the work behind the door, so they waited several times as long as the stall | low and normal give way together, until there is a rush |
| A read's wait and refusal cost as much as serving it, and it came back | in a rush each write takes four reads along |
| A pool's spare connections had no credit, and queued at the throttle | a connection's first token earns one request |
| Thousands of connections woke each second for a deadline. Each allocated, so Go made each help the collector | a pool's connections are parked after 8 s |
| The backlog grew the heap, which lost its extra room, and was collected every 2 s | it keeps the room. On one core a collection gets no thread of its own |
| A proxy sent all its clients to an equally busy neighbour for ten seconds | the neighbour's delay must be under 15 ms |

## What each change gained
One search each, on a busy machine where such searches differ by a step or more. Changes in one row were not measured apart.

| Three proxies on three cores | Held | For each core-second |
|---|---|---|
| before | 15,735 | 8,780 |
| no goroutine at the door, larger quotas, giving way together, the first credit | 22,029 | 10,593 |
| and no thread for the collector | 27,634 | 11,331 |

| Six proxies on six cores: served, when offered | 33,555 | 37,582 | 42,091 | 47,142 |
|---|---|---|---|---|
| all changes, but no reads taken along | 32,307 | 23,452 | 11,242 | |
| with those | 33,172 | 36,530 | 30,401 | 24,352 |

The later parking, the heap's room and the rule for diverting were not measured alone. A proxy still diverted in the last of those searches.

## What failed, and wrong guesses
- **Shedding shelves.** We expected one overloaded proxy. The busiest is only about a tenth above the mean, and one is well below it, probably for having fewer replicas. Each leads one shelf, so a shelf would double its taker's. Not built.
- **Large quotas from the start.** A slow proxy began a surge with one very long poll. Simulated checkouts took 606 ms at the median, and not 400.
- **Polls of 50 ms for all, outside a rush:** 483 ms there. With 30 for both priorities it is 377.
- **Always taking reads along** (the commit "Let each write take four reads through a full door"). It doubled what a one-core proxy served. But twelve proxies on two cores, offered 22,000 a second, made 2,716 writes a second with it and 3,503 without.
  Their batches are small, and we take it that a read then costs far more than a refusal. So it now ends when normal priority's quota is down to 16. That surge was not run again.

## What it costs
- In a stall's first second, holds wait at the door together with reads. In a rush some holds are refused while some reads are served. Checkouts still go first.
- On one core a collection lasts longer.

**The simulator flatters refusals.** It charges nothing for a request until that leaves the door, though reading it is over half of the cost. With that charged on arrival, always taking reads along left checkouts
as they were (510 ms against 507), with a quarter of the refusals. As it stands it says 469 against 377. The simulator is unchanged.
