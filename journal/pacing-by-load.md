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

## The first choice
The gap grew from nothing at half of the processors to 12 ms at 85%. Time spent waiting for a processor counts too. Work that is left over ends the gap, and so do clients at the door.
A longest gap of 20 ms reached 6,262 operations for each core-second in [one search](costs-and-floors.md). We have no such search with 12, so that choice rests on the waits alone.

Six proxies on one core of a busy machine were offered 9,000 operations a second, far too many. In one run each, 15,100 succeeded with the gap, 9,200 without it, and 8,900 on 1261a67a.
So the gap is probably not why [the surge](costs-and-floors.md) gained nothing.

**There is no gap at the usual load.** On the simulator, 2 ms had saved 30% there, and cost checkouts 13 ms at p99, which comes first.

**What it costs.** Each hop through a busy proxy waits up to one gap more, and so does what it relays. At two thirds of its core, checkouts' p99 was 332 ms in that search.

## A longer gap, and one gap for each hop
The gap now grows with the square of the strain's excess, to 24 ms at 80%. Up to 62% it is shorter than before.
At 23,884 operations a second on six cores, side by side on a quiet machine, a longest gap of 24 ms gave 6,379 operations for each core-second, and one of 12 ms gave 5,664.

That search also showed checkouts' p99 jumping from 140 to 300 ms at 60% of a core, whatever the gap. Three waits that are harmless to a waking proxy each cost a sleeping one a whole gap:

| | Now |
|---|---|
| The links' pace began at 60%. A packet that it put off left only when the proxy next woke | the gap counts toward the pace |
| A sync that might be put off for 8 ms was put off until the next round | it is not, if it would be due by then |
| A sync ended within a millisecond or two, and its acknowledgement waited for the next round | it gets a small round of its own, which takes 1.8% of a profile |

Together they took checkouts' p99 from 253 to 196 ms, and the regional median from 72 to 58, at the same processor time. That is one run each, of six proxies on three cores of a busy machine. We did not measure them apart.

**The door fought the gap.** It lets 64 reads in between two polls, and a whole gap's requests arrive at once. The 65th ended the gap, though the proxy had time to sleep. A rest now pays for one more request with each 40 µs.
A quota of 256 for all did as much, but would also hold when there is no time to spare.

**What failed.** With 48 ms, at two proxies to a core, clients ran out of connections and the run collapsed. Collecting garbage without a borrowed processor gave 5,959 to 6,174 operations for each core-second,
with the whole gap at 90%, and moved no search's end.

The simulator has neither the small round nor the door's allowance, so it overstates the waits at a saturated proxy.

**On four cores, the links' pace now begins at 80% of one core, and not at 60.** At about 0.6 cores, checkouts' p99 had been 8 ms in some runs and 47 in others, and we suspect the pace. Only the simulator has run with this change: slow proxies answer sooner there.

## A wait for a processor is not always a full machine
On [400 rented proxies](runs/where-the-time-goes.md), a typical checkout took 44 ms outside the sale and 66 in it. We had blamed the disks.
But the median proxy ran for 0.72 of a core and waited for 0.66, on a machine that its proxies left mostly idle. It waited for a virtual processor to wake, or for the host.
The pacer took that for a proxy that is never idle. By its formula, over half of them then had the whole gap of 24 ms, and the links' pace of 10 ms on top.
That is an upper bound, since the report counts the waits of more threads than the pacer does. The gap itself was not recorded. It now is, as `fletch_core_paced_seconds_total`.

| Option | |
|---|---|
| Never count the wait | Not built. Proxies that share a core need the gap, and each uses too little to show it |
| Count it only as a proxy nears never being idle | The rule so far, which those machines defeat |
| **Count it only as the machine runs out of idle time** | Chosen: not at all from half idle, and in full from 15%. Only the processors that the proxy may use count |

With two processors or fewer it counts as before, since it may be a container's quota. Load, delay and the ration still count every wait.
**The gain is not measured here.** No machine of ours wakes that slowly, and the simulator's do not.
