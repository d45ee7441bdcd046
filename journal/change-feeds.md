# Change feeds: every replica derives them

## The problem
Nothing could leave Fletch but a backup. `put`, `txn` and `delete` emit nothing, and `ctx.send` is no substitute: of 5,000 messages for one key, 3,724 were overtaken.
The logs cannot simply be tailed. An entry keeps only an object's last write, as a difference from a value that may have arrived in a parcel, and a follower keeps its log for five seconds.

## Where the backlog lives
Only the last of these was built. The others lost on arithmetic, for the target of 500,000 operations a second.

| Option | Why not |
|---|---|
| In the shelf's replicated state, like follow-ups | Memory. A week of changes is hundreds of times the state, and every snapshot would carry it |
| Leaders ship changes to three archiving proxies, with a small outbox in the state | One cursor and one order, which is attractive. But all the cluster's values would cross oceans three times, into three machines of four cores |
| Keep the Raft log for a week, and replay it from an old snapshot | No cost until somebody reads. But reading one key's history would replay a whole shelf, receipts and parcels included, and nothing could be erased |
| A second Pebble | It would sort and compact what is only appended and dropped in order. 1261a67a also calls unknown keys in the first one corrupt |
| **Each replica makes records as it applies entries, into append-only files** | Chosen. No byte is sent and nothing is synced for a commit. It costs five copies of the encoding, and a repair protocol |

The number of a record is part of the replicated state, so all replicas agree on it without talking, and a cursor is just one number for each shelf.

## What follows from it
- **The log is the feed's write-ahead log.** Records are synced only before a checkpoint or the end of a replica. The first attempt kept a retired shelf's replica running until then.
  Seed 27 found that the sweep of tombstones erased its log underneath it. The replica now stops at once, and only the erasing waits.
- **Repair is by offers.** A new keeper cannot know whom to ask, since the atlas forgets a former voter within seconds. Whoever has records knows whom they belong to.
- **A gap needs a denial from every keeper.** Silence is no gap, so a partition delays a shelf and loses nothing.
- **A feed's ID is the version of the atlas that created it.** I had assumed one command for each version. A third of the first seeds created two feeds in one, so the second now waits.

## Order
Each key's changes could be delivered in order, if a take recorded its giver's position and the reader held the taker back until then. That was not built.
Carts move with every checkout, so nearly every shelf would soon wait for every other, and one stranded shelf would stop the whole feed. Versions already order a key, across deletes too.
The price is the consumer's: a copy must remember deletes for a while, as the follower does in `T_deleted`.

## The snapshot
A backup merges all parts by key, which needs a spool. Paging that merge through a cursor fails on real keys: an event's blocks are neighbours and share a shelf, so each page would
get one shelf's small quota and throw away 399 others. So the shelves' lane counts are compared once, which says which parcels were in flight, and each shelf is then read by itself.
The two cases that ranks would settle, a lost express give and an object that was passed on, last only for a failover, and spoil the cut instead.

## Pages travel apart from the links
A page has megabytes, and on a link it would hold up Raft's messages. So keepers are asked over connections of their own, and the core's thread only appends to a buffer.
The price is that those connections are not relayed: a proxy that cannot reach any keeper of a shelf directly reports it as unreached.

## Measured
`peak` at 3,000 operations a second, on six proxies that shared three cores of a busy machine with the load. Each cell has three seeds. The feed had all keys, and one consumer.

| | No feed | A feed |
|---|---|---|
| CPU for an operation, µs | 464, 521, 511 | 466, 514, 520 |
| Checkouts' p99, ms | 109, 107, 104 | 108, 94, 113 |
| Wide-area bytes for an operation | 646, 647, 644 | 697, 703, 690 |
| Lag at p99, ms | | 165, 149, 164 |

The noise in CPU is larger than the feed's cost, and at this load much of the cost is fixed, so a full proxy may show more. An earlier run, in which those cores were overloaded, had a lag of 805 ms.
Through a shortened `rough-day` it was 1.3 s at p99, and 11 s across the power cut. 40 regions were not measured.

One consumer read those runs' 40,000 changes again at 100,000 to 134,000 a second. `fletch feed follow` wrote 400,000 as JSON lines in 3.6 s. That was 5.2 s before the client
fetched a page while decoding the last, and the lines got a faster encoder. Those two were not measured apart.

## On a quiet machine
`peak` on 24 proxies at 30,000 operations a second took 509 µs an operation, with a feed and without. Checkouts' p99 was 207 ms against 199, and the lag 409 ms at p99.

**One hot block** is the worst case, since its writes no longer merge. These are four pairs of runs, side by side, of
`hot-block --regions 5 --proxies 2 --scale 0.01 --seconds 0.4 --shop plain`, with 5,000 operations a second on the block.

| | No feed | A feed |
|---|---|---|
| CPU for an operation, µs | 548, 547, 553, 563 | 551, 561, 564, 559 |
| Checkouts' p99, ms | 358, 356, 339, 343 | 369, 370, 345, 362 |
| Wide-area bytes for an operation | 2,401, 2,385, 2,436, 2,418 | 2,589, 2,604, 2,609, 2,599 |
| Lag at p99, ms | | 305, 304, 295, 321 |

So p99 is not quite unchanged: it was 2% to 6% longer in each pair. The consumer runs in the lab's process, on the cluster's six cores, and its share of that was not separated.

**Without a feed,** no sample of a hot holder's profile was in the code of feeds or erasure. It had 174, so that only puts the cost under about 2%. No file is made and no message sent.

## A page for each round trip
From those 24 proxies one consumer read only 70,000 changes a second, though it had read 134,000 from six in Asia. A page waits for its farthest keeper, and the next needs its cursor.
So the limit was 4 MiB for each round trip across the world.

| Option | |
|---|---|
| The proxy reads ahead | Not built. Each shelf's next question still needs its last answer, and the proxy would have to remember consumers |
| Always 16 MiB | Four consumers would fill a proxy's room for pages, even while they only poll. And over 10 Mbit/s even 4 MiB never arrives within a keeper's two seconds |
| **What the consumer read in a second** | Chosen. The cursor carries the last page's size and time, so every client gains, and a slow way gets less |

The same run then read 147,000 a second. Its host took a tenth of the processors' time, and the lag was 894 ms at p99. From ten proxies, a consumer read 184,000 to 210,000.
The price is memory: a page of 16 MiB is two or three times that as JSON.

## Pages for a consumer that rests
The first rule shrank a page whenever the next request came over a second later, whoever had taken that time. A consumer that rested for 2 s after each page, on five real proxies,
got 167, 52, 22, 17 and then 15 changes of 10 kB a page, and would never have caught up. Now only the keepers' time takes a page below 4 MiB.
The price is that a retry, or a consumer on a slow line, gets 4 MiB too. It had to take that much as its first page, and can set `max_bytes`.
