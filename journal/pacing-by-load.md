# Spacing rounds by the processor's load

**The problem.** [Rounds were spaced](rounds.md) from 750 requests a second, up to 4 ms. That made a proxy with idle cores wait, and did nothing for one whose machine was full, or whose load came from its peers.

## What a gap gains
Runs on a shared machine drift by a quarter. So one run changed its setting every 250 ms, by the wall clock, and we took the median of each setting's 16 slices. Three proxies had a core and 3,000 operations a second each.

| Between rounds | µs an operation |
|---|---|
| 4 ms, reading sockets meanwhile (before) | 184 |
| 4 ms, reading them once a millisecond | 175 |
| 4 ms, with the whole process asleep | 167 |
| 8 ms, reading sockets | 156 |
| 8 ms, asleep | 138 |

[Sleeping had been tried](one-thread.md), and lost for its waits. It is now done only when processor time is short.

## The choice
The gap grows from nothing at half of the processors to 12 ms at 85%. Time spent waiting for a processor counts too. Work that is left over ends the gap, and so do clients at the door.
A longest gap of 20 ms reached 6,262 operations for each core-second in [one search](costs-and-floors.md). We have no such search with 12, so that choice rests on the waits alone.

Six proxies on one core of a busy machine were offered 9,000 operations a second, far too many. In one run each, 15,100 succeeded with the gap, 9,200 without it, and 8,900 on 1261a67a.
So the gap is probably not why [the surge](costs-and-floors.md) gained nothing.

**There is no gap at the usual load.** On the simulator, 2 ms had saved 30% there, and cost checkouts 13 ms at p99, which comes first.

**What it costs.** Each hop through a busy proxy waits up to one gap more, and so does what it relays. At two thirds of its core, checkouts' p99 was 332 ms in that search.
