# A rush: shared reads, and a holder that does less

The goals were `record-sale` with checkouts at a p99 of 350 ms, `record-block` at 250 ms, and a holder whose serial thread is at most 60% busy.
**The sale no longer collapses, and has 336 ms while it is steady. Its whole phases miss the goal, and so does the thread. None of this has been shown at full rate on real processes.**

Figures are single runs of the timed simulator. Unless said, they are of `lab/plans/hot-event.json` on 200 proxies: 60,000 requests a second, 18,000 of them writes, over a light background.

## Reads
Reads merged key by key at their origin, but 41 keys at 200 proxies are too sparse for that. The holder answered reads, and made 4,000 to 10,000 of the 18,000 writes.

| Option | |
|---|---|
| merge each key at the sender's hub | still too sparse |
| merge each key at a neighbour of the holder | an earlier prototype, with 319 ms for the plain shop and three continents. The holder's share grows with the keys, and its neighbours' with the readers |
| **merge by shelf, at origin, hub and front** | chosen. The holder gets about 250 requests a second whatever the load. Each answer is an atomic read, which [rejections](early-rejections.md) need too |

The front is the holder's follower in its own region, and the holder names it in its answers. Far proxies cannot know which neighbour is alive, but the holder knows that of its follower.
The price is that the busiest follower gets busier: 0.7 cores. With ten times the reads, 438,000 requests a second, all checkouts were made, and their p99 did not rise.

Visits now share parcels by their shelf's demand. Each of 40 blocks alone was too cool for that.

## The thread
| | Steady p99, ms | Thread busy |
|---|---|---|
| shared reads alone | 351 | 97% |
| every hot call on the helper, and the core never waits for it | 364 | 74% |
| and at most 1 ms between that holder's rounds | **336** | 73% |

The second line had 335 until rounds were paced by load. A full thread had never been paced, since it always had work waiting.

**A wrong first version** let operations that had waited for objects run in the middle of a plan. The simulator hardly has such waiters. On overloaded real processes the helper's share of the profile
suggested that most calls ran several times. Waiters now run between two plans.

The simulator does not charge for maps, so two further changes rest on profiles. The tree of forwards was a quarter of the core's time without procedures.

| `BenchmarkForwardsOfVisits` | µs a visit | |
|---|---|---|
| the tree | 2.8 | |
| with each key's first 16 bytes in the node | 2.4 | not kept |
| a hash table for all forwards | 0.7 | a new leader or a snapshot would copy a retiring shelf's, which a test forbids |
| **a hash table for visitors' only** | the same path | chosen, until [guests took their place](a-smaller-core.md) |

The table of users who have been counted took 6% of the holder's profile before it lost its pointers, and about 2% after.

## When the block moves
`record-block` moves to Stockholm in its first second. The visits under way followed one in each parcel, overtook each other, overflowed the 64 places for early parcels, and were sent again after half a second.
The p99 of the first three seconds was 864 ms. It was 587 once they kept the word that the block is hot, and 329 with 1,024 places, though other changes had come in between.

## The workloads themselves
On 400 proxies, before the limit of 1 ms, and without a check of the history:

| | Sale's checkouts, p99 | |
|---|---|---|
| `record-block --scale 0.1` | 249.8 ms over the whole phase | thread 60% busy |
| `record-sale --scale 0.05 --seconds 0.4 --watchers 2000`, second phase | 710 | 363 in its steady seconds |
| the same, after the holder's return | 1,518 | |

## What is left
[The hot holder](the-hot-holder.md) takes these up.

- **The start of a sale.** Its first three seconds have thousands of resent requests, which we did not trace.
- **Slack.** After a failover or a handover the holder needs many seconds to work off its backlog, since it has only a quarter to spare.
- **Real processes.** 24 proxies and the generator at full rate collapsed on one machine of 32 virtual cores, with and without the helper. The generator fell seconds behind,
  so that says little about the holder. It needs a machine of its own.
- **The procedures** take 14 to 46 µs in a benchmark, and are serial too. The helper is the next limit.
