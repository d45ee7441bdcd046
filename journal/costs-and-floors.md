# Each cost of an operation, beside its floor

There were three goals, against 1261a67a. **Two were missed, and the third was met on 40 proxies but not on twelve.** Each figure is one run of real proxies on an otherwise idle machine of 32 cores, with TLS and fsync. Except with 40 proxies, another run had the other half of that machine.

| | Goal | 1261a67a | Now |
|---|---|---|---|
| `capacity`, the real shop: operations for each core-second | twice | 3,783, [on another day](a-real-shop.md) | 6,262, with a longest gap of 20 ms in place of 12 |
| the same, the plain shop | twice | 5,821 | no step held from a start at 36,000 a second, where it served 94% at 7,791 |
| 375 a second on each of twelve proxies: µs an operation | 0.7 | 1,046 | 794, or 0.76 |
| the same: checkouts' p99, ms | no worse | 271 | 145, mostly because a call's time needs no second round trip |
| the same load on 40 proxies: µs an operation; checkouts' p99, ms | 0.7; no worse | 1,202; 250 | 843, or 0.70; 178 |
| [a surge](what-correctness-cost.md#a-surge) to 21,000 a second on two cores: writes, against those at 7,000 | 1.4 times as many | 0.325 | 0.313 |
| the same: checkouts' p99 before it, and from 10 to 30 s after it, ms | | 1,040; 2,630 | 343; 2,370 |
| the same: elections | none | 3 | **11** |

The searches checked no history. The other runs did, and were right. **Two searches with the gap of 12 ms collapsed in their first step,** from a cold start at 22,000 a second. The one with 20 ms started there too, and did not.

## What each change gained by itself
| | |
|---|---|
| [the direct log](direct-log.md), no timers for each request, and leisurely packing | together, 957 to 771 µs at the usual load. By the profiles the log is about 12% of the old cost, packing 4%, and timers 1% |
| [the shortcut](the-shortcut.md) | a call takes under half the time |
| [the crew](the-crew.md) | 4% when busy |
| [a longer gap, asleep](pacing-by-load.md) | 25% when busy, with 8 ms |
| reads wait half a round trip for an append | 566 to 530 µs on the simulator. Reads take 3 ms longer at the median, and 9 at p99. Real proxies were not measured without it |
| four times the room for a heap that is collected often | not measured alone. The collector had 6.5% at capacity. It raised the resident memory after a crowd's arrival, so a heap that grows fast no longer gets it |
| writing to peers beside the core, on a second processor | not measured alone |

Carried receipts were the surprise. With about 35 on each cart an operation allocated 48 kB, against 17 with four. Short profiles had hidden that. They are now left at home.

## The floors
In µs an operation. A floor is reasoned from the cost of its unit in a tight loop, such as 7 for a TLS exchange, or 52 with a wake-up. The busy profile is from before the crew, the shortcut and the new pacing, with receipts bounded.

| | Busy: floor | measured | Usual load: floor | measured |
|---|---|---|---|---|
| Clients | 7 | 70 | 52 | 118 |
| Procedures | 6 | 25 | 6 | 26 |
| Applying | 4 | 15 | 4 | 25 |
| Peers | 4 | 8 | 73 | 236 |
| The log | 2 | 9 | 18 | 78 |
| Raft, routing, custody | none | 30 | none | 197 |
| Go's runtime | none | 24 | none | 113 |
| **All** | **23** | **181** | **153** | **794** |

Those floors cannot be reached as they stand. They are of code that is in the cache, and the same procedures took twice as long in a proxy as in their benchmark. The kernel alone takes 13 µs to send an answer.

## What the next factor of two needs
1. **Surviving a stall.** Searches end while the cores are only 66 to 75% busy. The door refuses reads, clients open more connections, and each refusal costs nearly as much as an answer.
   The proxy then stays full at a third of its efficiency. We suspect that collections on a single core begin this, and have not shown it. The surge looks alike. In one profile of overloaded proxies, clients took over half of the time.
2. **Fewer connections.** One for each request under way means a system call each way, and cold state in TLS and the kernel. Only clients or balancers that multiplex can change that.
3. **Fewer moves.** An operation causes 0.12, and each is applied twelve times. That and routing have no hot spot: no function of the core has over 3%.
4. **Fewer wake-ups at the usual load.** Only waiting or [fewer shelves](two-shelves.md) gives that, and both cost checkouts.
