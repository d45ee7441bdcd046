# Pacing bulk: a budget in time

## The problem
A tester put real proxies behind links of 20 Mbit/s and drained a region. Healthy shelves stopped for 67 s, and after a lost region for up to 213 s. A retiring shelf gave 8 MiB at once, and its taker sent that to each follower,
in front of every shelf's heartbeats. Snapshots had their own connections, but filled the routers' queues. With 3% of loss they timed out, and began again from nothing.

Each of these was bounded in bytes, while health is judged in seconds. The simulator had no bandwidth, so it could not see that.

## Options
| Option | |
|---|---|
| 32 KiB in flight | The tester's probe: a longest wait of 0.5 s. But that is 0.25 MB/s across 130 ms, on any link |
| A rate that the operator sets | Not built. It is wrong for most of 780 pairs of regions, and on the day that a link degrades |
| Another connection for heartbeats | Not built. Leaders would survive, but checkouts would wait as before, and both connections share the router's queue |
| One proxy hands out each pair's budget | Not built. It needs the link's speed, and a failover of its own |
| **Each sender keeps the queue at 30 ms** | All who cross a link see the same queue, so they share a budget without a word. The link tells its own speed |

[Package flow](../internal/core/flow/flow.go) has the one rule. Snapshots, a follower's backlog, a shelf's gives, and a recovery's pages and plan each have a window of it.

A give is confirmed only when the followers of both shelves have it. A commit waits for the nearest three of five, and the links to the other two carry other shelves' commits.
The confirmations that pace a snapshot also say where to resume it. The sender keeps at most a window, and neither encoder nor decoder sees the break.

## What failed
- **Detours around full links** turned a drain into 99 s of waiting. [detours.md](detours.md) has that.
- **The backlog was paced only while the pacer had a plan.** It has none while voters are swapped, which is when a newcomer has a backlog. It now asks whether a quorum can spare the follower.
- **A window that left in one tick** came back in one, and so was a queue by itself. It is now spread over the round trip. These three were mended together, and the drain's longest wait fell to 0.9 s.
- **A longer way passed for a queue.** The drain moved voters from Tokyo to Frankfurt, and the retirement then crawled at 1.3 Mbit/s for most of a minute. Letting small windows forget their shortest round trip cured that,
  but five senders then took each other's queue for the way, and it grew to 96 ms within a minute. Each step now carries the atlas's round trips for the way that it took.
- **A flush that found its shelf idle** was answered at once, so all later ones seemed to have queued for a round trip. After a lost region, the retirement fell to 4 Mbit/s on unlimited links, in three runs of three.
  A flush now always waits for a new entry. In one run, 55,000 objects then moved in 12 s. Unpaced, 100,000 of half the size took 4 s.
- **Doubling whenever there was no queue** overshot by a round trip: 271 ms, with five senders across 250 ms. A window now doubles only after four calm round trips, which gives 57 ms.
- **Small first pages for a recovery** took 82 pages in 20 short terms, and did not finish. A lost shelf's objects are out of service, so its survivors may always have one full page between them.
- **Pacing the empty buckets of a new cluster** only cost entries.

## Results
These are single runs on ten real proxies, with 50,000 objects on each shelf, Reno, and links of 20 Mbit/s, on four shared cores. Tokyo is killed. Every answer was checked.

| Case | Longest wait before | Now |
|---|---|---|
| As described | 73 s | 0.8 s |
| No limit, but 1% of loss | 32 s | 0.8 s |
| 100 Mbit/s | 23 s | 0.8 s |
| Tokyo is drained instead | 67 s | 0.9 s |

A replica that is rebuilt behind a link of 50 Mbit/s gets 48 of them (`slow_rebuild.py`).

**Fast links.** A drain at 1,000 Mbit/s ended after about 12 s, as before, and its longest wait fell from 6.4 s to 0.5 s. But its objects took 11 s to move, where they had taken 7 s.
Processors were short in those runs, and a window takes a wait for a processor for a queue too. Each window also starts at 16 KiB, which costs a few round trips.

**A good day.** `peak` on 24 real proxies and a quiet machine took 948, 968 and 989 µs an operation with this, detours and lighter receipts together, and 901, 934 and 957 without.

## Retirement on fast links
After a lost region, retirement took three times as long as before it was paced. A trace of each step showed two causes.

- **A give's two flushes came one after the other,** first the giver's and then the taker's, so the window doubled half as often as it could. Each shelf's log now has a window, and both are flushed at once.
  By itself, that moved 100,000 objects in about 6.5 s on three shared cores, where 55,000 had taken 12 s.
- **Noise passed for a queue.** A flush goes through three syncs and half a dozen rounds of other proxies. One window stayed near 200 KiB for four seconds, with round trips 30 ms over the shortest, whatever its size.
  Halving each tick's step did not help by itself (11 s, on a busier machine). A fixed allowance would have starved snapshots on narrow links.
  So a window now measures its noise, by how far round trips fall from one to the next, and allows up to 90 ms for it. That gave about 5.5 s.
  Only gives and loads do so: a follower's backlog took its own large pieces for noise, and made a queue of 620 ms.

On a quiet machine, 1261a67a showed objects still to move for 4.5 s in two runs, and for 6 s in one whose host took time. Now that is 5, 5.5 and 5.5 s. On three busy cores it was 6.5 s, and is 8.
The second that is left is the window's start from 16 KiB. A larger start would cost seconds on a lossy link, which at first looks just like a fast one.

## Clients' large writes
Eight puts of 200 kB at a time made small writes wait 2.4 s at 20 Mbit/s. Letting small messages overtake on the link would not do, since a small write comes after the large ones in its shelf's log.
The holder already had a throttle for large operations, but its input was a fixed 64 MiB a second. Writes of over about 20 KiB now also need room in a window, and wait outside the log.
I also tried counting them only until they commit, so that no client would wait for a slow follower. But a commit takes the emptiest link, and another's queue grew to 2.1 s in the simulator.

Somebody waits for these, so 128 KiB may always be under way. With 256 KiB on top of the window, the longest wait was 1.0 to 1.8 s in four runs on a quiet machine. Within the window, and with half of the operations from afar, two runs gave 1.2 and 2.1 s. With 128 KiB, one gave 1.0 s.
Renewing that credit every half second, for the sake of a stalled follower, was a rate that no queue could lower: two shelves then filled a link for 5 s.
So the price is that a follower which falls silent holds up further large writes for up to 2 s.
On unlimited links, the first nine seconds of those puts moved 131 Mbit/s, against 180 at 1261a67a, in one run each. A target of 90 ms for them gained nothing (97).

A follower that is slow but answers costs more than a silent one. With 400 ms added to one of five, 16 writers of 200 kB got 0.5 MB a second, and 35 of 52 puts were refused. 1261a67a got 5.4, with 8 of 198 refused.
That is one run each of 7 s, on a busy machine. The window cannot tell such a proxy from a full link.

## `make stress` as a whole
Its 15 cases ran three at a time on three cores of an overloaded machine, where it wants twelve. That was before the last changes to noise and large writes. Thirteen passed:
a lost region cost 0.8 to 1.2 s in its six cases, a drain 1.8 s, the lossy drain 1.4 s, and broken pairs 0.7 to 1.1 s.

One proxy's large packets cost 2.1 s. By itself, that case gave 1.5 to 1.8 s in four runs.
The ten minutes of visits had a wait of 3.6 s before any fault, while all ten proxies' syncs took over 100 ms. Their traffic followed the machine's load, and ended at 1.28 times its start.
By itself on two cores, that case went from 7.5 to 8.4 Mbit/s, and its longest wait was 1.2 s.

## What is not paced or resumed
A snapshot starts again under a new leader, whose state is another. Smaller writes are not paced, and enough of them fill a narrow link.

A tester drained a region over links of 20 Mbit/s that also had 2% of loss and queues of a second, and an operation waited 2.8 s. That was not traced, and has not come again:
since both shelves are flushed at once, five runs gave 0.8 to 1.4 s. The same links without a drain gave 0.9 s. `make stress` has the case.
