# Each cost of an operation, beside its floor

## Where it stands
After the work on [the cliff](the-cliff.md), on an idle machine of 32 cores. **Each of these goals is still missed.**

| | Goal | Against | At e075f8106 | Ratio |
|---|---|---|---|---|
| the real shop: operations for each core-second | 2 | 1261a67a: 4,348, the median of three | 7,322 and 8,363 | **1.68 and 1.92** |
| the same | 2 | etcd: 5,554 | | **1.32 and 1.51** |
| the same: the last rate that held | | 1261a67a: 19,914; etcd: 27,953 | 29,960 and 33,555 | |
| the plain shop: operations for each core-second | 2 | 1261a67a: 7,146 | 10,542 | **1.48** |
| the usual load: µs an operation | 0.7 | 1261a67a: 1,185 | 840 | **0.71** |
| the same: checkouts' p99, ms | no worse | 266 | 178 | |

Only the usual load's two runs were made side by side in time, and had their histories checked. The searches began at 29,960 and 33,555, and held only that step. A third held nothing, while the host took up to 26% of the time.
The last changes, up to cef3c6593, have no quiet run. With 27% stolen they held 29,960 at 6,852 for each core-second, and served 19,476 of 42,092. With 62% stolen they held nothing. On a busy machine they held 33,555, at 8,576.
A peer's servers share all six cores, and their time leaves out the application. Each proxy is pinned to one core, and its time includes TLS, tokens and procedures.

## Before that
There were three goals, against 1261a67a. **Two were missed, and the surge's was met.** Each figure is one run of real proxies with TLS and fsync, both builds under the same generator.
All but the surge had an idle machine of 32 cores to themselves, at bb27ac979.

| | Goal | 1261a67a | Now | Ratio |
|---|---|---|---|---|
| `capacity`, the real shop: operations for each core-second | 2 | 4,035 | 6,935 | **1.72** |
| the same: the last rate that held; checkouts' p99 there, ms | | 19,914; 512 | 26,750; 197 | 1.34 |
| the plain shop: operations for each core-second | 2 | 7,146 | 10,291 | **1.44** |
| the same: the last rate that held; checkouts' p99 there, ms | | 31,313; 235 | 45,632; 332 | 1.46 |
| 375 a second on each of 40 proxies: µs an operation | 0.7 | 1,194 | 884 | **0.74** |
| the same: checkouts' p99, ms | no worse | 249 | 178 | |
| a surge to 18,000 a second, twelve proxies on two cores of a busy machine: writes a second | 1.4 | 1,944 | 3,548 | **1.83** |
| the same: checkouts' p99 in it, and in the next 10 s, in seconds | | 9.9; 2.9 | 11.6; 3.9 | |

The plain shop's 7,146 was a lucky step: the two before it had 5,881 and 5,861, and earlier searches 5,441 to 6,157. Against those the ratio is about 1.75. Earlier searches with the real shop gave 3,183 to 3,783.
The whole gap has since come at 80% of a core in place of 90, and only the surge was run with that. In the surge, 4e26e8ba made 2,329 writes, and a later build with a more patient door and a gap of 12 ms made 2,781. None of those runs had an election.
The searches checked no history. The other runs did, and were right.

## Other workloads
Six real proxies on a busy machine, at a hundredth of the fleet's rates and a fifth of the length. One run each, with its history checked. They show that nothing is worse at a light load, and no more.

| Last phase | µs an operation: 1261a67a | now | Checkouts' p99, ms: 1261a67a | now |
|---|---|---|---|---|
| `surge`, its busiest phase | 2,171 | 1,454 | 55 | 30 |
| `gridlock`, at 20 a second | 17,933 | 13,128 | 68 | 52 |
| `peak --placement pull` | 1,000 | 825 | 360 | 84 |

`baskets` and `follow-the-sun` need more regions, so they ran only on 20 simulated proxies, and not against 1261a67a. Their histories were right. Checkouts' p99 by phase was 437 and 312 ms in the first, and 173 to 233 in the second.

## What each change gained by itself
| | |
|---|---|
| [the direct log](direct-log.md), no timers for each request, and leisurely packing | together, 957 to 771 µs at the usual load. By the profiles the log is about 12% of the old cost, packing 4%, and timers 1% |
| [the shortcut](the-shortcut.md) | a call takes under half the time, and with its idioms 13 to 24% less again |
| [the crew](the-crew.md) | 4% when busy |
| [a gap between rounds, asleep](pacing-by-load.md) | 25% when busy with 8 ms, and 11% from 12 to 24 ms |
| reads wait half a round trip for an append | 566 to 530 µs on the simulator. Reads take 3 ms longer at the median, and 9 at p99 |
| more room for a heap that is collected often, [fetched ahead](fresh-memory.md) | not measured alone. The collector had 6.5% at capacity, and has about 4 |
| a tag for each packed key, and a table for the first forwards | not measured alone. Those searches had been 8% of a hot holder's thread |
| renaming a connection's share in place; no needless read of TLS | 0.8%, by the profiles |
| putting the loop's alarm off before it rings in vain | not measured alone. The usual load's ratio did not move |

Carried receipts were the surprise. With about 35 on each cart an operation allocated 48 kB, against 17 with four. Short profiles had hidden that. They are now left at home.

**What lost: batches for the near voter** (commit e3971c8a8). Its answer waits 20 ms for the far one's anyway, so we sent it entries only every 8 ms. On the simulator that saved 3% at the usual load, and no checkout waited longer.
But writes then waited up to 700 ms for a busy holder's successor, which failed a story. The near voter is the one that should take over, and we take it that its log was now the shorter.

**How to measure on a shared machine.** Runs there drift by a quarter, and its processors count no instructions. So two proxies share each core, one with the change, and a second run swaps them. Single runs of that kind still differ by 5%.

## The floors
These profiles are from before the work on the cliff, which changed what a stall costs and hardly what an operation does.
In µs an operation, with the real shop. A floor is reasoned from the cost of its unit in a tight loop, such as 7 for a TLS exchange, or 52 with a wake-up.
The profiles include the kernel, and are of six proxies on three cores of a busy machine. On an idle one the busy total is 144.

| | Busy: floor | measured | Usual load: floor | measured |
|---|---|---|---|---|
| Clients | 7 | 50 | 52 | 113 |
| Procedures | 6 | 14 | 6 | 35 |
| Applying | 4 | 15 | 4 | 23 |
| Peers | 4 | 17 | 73 | 142 |
| The log | 2 | 19 | 18 | 97 |
| Raft, routing, custody | none | 37 | none | 156 |
| Allocating and collecting | none | 20 | none | 46 |
| Fresh memory | none | 9 | none | 10 |
| Sleeping and waking | none | 12 | none | 89 |
| **All** | **23** | **192** | **153** | **711** |

Those floors cannot be reached as they stand. They are of code and data that are in the cache. In a proxy the samples sit on first loads, and no function of ours has over half a percent to itself.
The kernel alone takes 12 µs to send an answer.

## What the next factor of two needs
1. **The rest of the core.** A search still ends at 64 to 74% busy, on average. The busiest proxy has a tenth more, and a collection takes a quarter to a third of its core for half a second.
   Checkouts' p99 then passes 512 ms, or the door refuses. Less garbage would help most: an operation allocates 8 to 15 kB, and more as moves become frequent.
   Past capacity no door can keep the served rate level, since [a refusal costs about as much as a read](the-cliff.md). Only clients that hold back can.
2. **Fewer connections.** One for each request under way means a system call each way, and cold state in TLS and the kernel. Only clients or balancers that multiplex can change that.
3. **A log of our own.** Pebble's table, its flushes and its compactions take 4 to 5%, for data that is read only at a start.
4. **Fewer moves.** An operation causes 0.12, and each is applied twelve times. With one proxy in each region it causes 0.03, there are three replicas, and a core-second does 11,000 to 12,700 operations.
5. **Fewer wake-ups at the usual load.** An operation there causes 3.7 packets between proxies and 0.7 syncs. Only waiting or [fewer shelves](two-shelves.md) cuts that much, and both cost checkouts.
   A gap of 2 ms would meet the goal of 0.7, by the simulator, for 13 ms at p99. That figure comes first, so we did not take it.
