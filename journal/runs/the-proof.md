# The target, on the code of 0.4.0

## The questions, written before any machine was started
32 cores cannot play these loads, and [earlier fleets](where-the-time-goes.md) failed in ways that no smaller bed had shown. 615 core-hours are left, so they are asked in this order, on a fleet that shrinks twice.

1. **Is the record sale carried,** three times, with nothing unanswered, a checkout p99 of 500 ms, 3 s with the kill, and no wait over 10 s?
2. **Is it carried when doubled?**
3. **Is the p99 of `peak` 220 ms, and does `flapping-region` end,** on machines like those on which it collapsed?
4. **Does one event keep selling and recover** at [three times its capacity](../../lab/plans/the-sale-alone-tripled.json)?
5. **Do ten minutes stay level,** with 20 million objects and 2 million connections?

[This](../../lab/plans/target.txt) is the list of runs. Nothing is left for 1,000 machines: [100 were tried](real-power-cuts.md).

## The runs
They are of 23c43b2b, and [their reports](../../reports) are the current series. The release differs from it by [one change that was taken out](../calls-that-are-no-guests.md#the-lineup-was-taken-out), to how a full holder runs calls that are no guests.
**Every history that was checked was right.** All runs had TLS, shoppers' JWTs, fsync and the world's delays. The load came late in each, mostly by 20 to 40 ms at p99, and the waits include that.

We timed 93 machines for the load beforehand, and left out the 15 slowest. The proxies' machines were taken as they came, but for the last run. In every phase, the host of one of them took at least two thirds of its time.

### 1. The record sale: all answered, and the tail is missed
400 proxies on 160 machines, 500,000 operations a second, 300,000 watchers, and the holder killed in the third phase. 44 million operations were checked in each run.

| | Asked | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Never answered | 0 | 0 | 0 | 0 |
| Checkouts' p99 in the sale, before the kill, ms | 500 | 403 | **521** | **3,616** |
| With the kill | 3,000 | 433 | 503 | 469 |
| After it | 500 | **836** | 425 | 372 |
| The longest wait of any operation, s | 10 | 8.1 | 5.4 | **24.1** |
| Checkouts' median in the sale, ms | | 55 to 60 | 64 to 65 | 54 to 60 |
| The generators' lateness at p99 in the worst phase, ms | | 198 | 37 | 2,474 |
| Stolen from the median machine in the sale, % | | 10 to 11 | 13 to 16 | 9 to 13 |

**No run met every goal.** The two large misses are in the two phases in which the load itself was late, and their slow operations are spread over distant regions, as one generator's shoppers are.
So they are probably a generator's host, which no run has shown by itself. Run 2's miss of 21 ms has no such excuse.

The blocks begin to sell out in the third phase, so the event's successful writes fall from 17,000 a second to 14,600 and 9,800.
No watcher missed a write, though up to 74,000 streams were called stale in a phase.

Earlier builds left [41,877 and 708,351 unanswered](where-the-time-goes.md). These hosts took less than those, so the runs do not show what the code has gained.

### Where the time goes
This is run 2, whose load was the most punctual. Its smallest stages are left out.

| Phase | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Offered; answered, a second | 239757; 238626 | 499764; 497999 | 500060; 500067 | 500121; 500189 | 220124; 224078 |
| Never answered | 0 | 0 | 0 | 0 | 0 |
| Shoppers' checkouts: median; p99, ms | 41.2; 310.1 | 64.3; 521.3 | 65.4; 503.3 | 63.9; 424.7 | 42.6; 297.7 |
| The generator's lateness: median; p99, ms | 0.1; 13.7 | 0.2; 37.2 | 0.2; 17.6 | 0.2; 23.7 | 0.1; 5.8 |
| Processor time for an operation, µs | 754 | 552 | 578 | 567 | 930 |
| Traced checkouts | 9361 | 30279 | 30562 | 30521 | 6613 |
| **Their answered attempt: typical; slowest 1%, ms** | 34.9; 389.3 | 53.9; 632.8 | 56.7; 857.6 | 56.6; 550.4 | 38.4; 525.1 |
| `commit` | 28.1; 39.2 | 38.7; 77.5 | 39.1; 38.8 | 38.6; 54.3 | 30.4; 94.2 |
| `travel` | 6.2; 151.3 | 13.9; 294.1 | 16.0; 233.3 | 16.5; 205.6 | 7.4; 215.0 |
| `move out` | 0.0; 13.9 | 0.0; 44.7 | 0.1; 350.6 | 0.0; 22.2 | 0.0; 18.5 |
| `travel by courier` | 0.0; 124.7 | 0.1; 20.6 | 0.2; 2.8 | 0.2; 8.0 | 0.0; 32.6 |
| `wait for holder` | 0.0; 37.5 | 0.0; 58.5 | 0.0; 65.1 | 0.0; 34.7 | 0.0; 51.8 |
| `read` | 0.0; 0.0 | 0.0; 0.0 | 0.0; 14.4 | 0.0; 127.0 | 0.0; 66.9 |
| `unanswered try` | 0.0; 5.9 | 0.0; 38.7 | 0.0; 65.4 | 0.0; 38.8 | 0.0; 18.7 |
| `accept` | 0.3; 2.2 | 0.8; 10.8 | 1.0; 6.0 | 1.0; 11.1 | 0.4; 8.3 |
| `wait for window` | 0.0; 10.2 | 0.1; 28.1 | 0.0; 12.5 | 0.0; 13.2 | 0.0; 11.4 |
| `wait in queue` | 0.0; 0.7 | 0.0; 9.1 | 0.0; 30.8 | 0.0; 1.8 | 0.0; 0.5 |
| `run` | 0.1; 0.1 | 0.1; 3.0 | 0.1; 3.3 | 0.1; 1.3 | 0.1; 0.1 |
| Where the slowest stayed longest, ms | ohio-9, 31.8 | osaka-8, 36.9 | sao-paulo-4, 62.5 | buenos-aires-3, 16.6 | bangkok-3, 40.9 |
| **A proxy's regional p99: half; 90%; last, ms** | 82.4; 191.7; 1127.0 | 141.8; 466.3; 1319.0 | 195.9; 428.1; 2735.8 | 252.1; 427.1; 1304.2 | 90.4; 252.4; 1252.1 |
| Cores computing: the first 90%; the last 10%; the highest | 0.31; 0.28; 0.45 at sydney-4 | 0.46; 0.38; 1.16 at osaka-8 | 0.48; 0.49; 1.01 at osaka-4 | 0.48; 0.42; 1.22 at osaka-4 | 0.35; 0.34; 0.80 at bangkok-4 |
| Cores in the kernel, for sockets and files | 0.15; 0.15; 0.24 at sydney-4 | 0.23; 0.22; 0.45 at tokyo-4 | 0.24; 0.27; 0.45 at tokyo-4 | 0.24; 0.23; 0.47 at osaka-4 | 0.17; 0.18; 0.28 at bangkok-4 |
| Threads that wait for a core | 0.14; 0.23; 0.80 at auckland-2 | 0.66; 0.94; 2.16 at stockholm-3 | 0.69; 1.12; 2.30 at buenos-aires-1 | 0.66; 0.99; 1.98 at osaka-4 | 0.23; 0.39; 0.97 at bangkok-3 |
| The serial thread is busy | 0.19; 0.21; 0.34 at london-5 | 0.37; 0.35; 0.75 at osaka-8 | 0.40; 0.43; 0.72 at buenos-aires-2 | 0.41; 0.41; 0.79 at osaka-4 | 0.29; 0.29; 0.55 at oregon-8 |
| Rounds are put off | 0.00; 0.01; 0.05 at toronto-6 | 0.03; 0.08; 0.23 at stockholm-3 | 0.04; 0.08; 0.33 at buenos-aires-1 | 0.03; 0.09; 0.25 at buenos-aires-1 | 0.01; 0.03; 0.29 at bangkok-4 |
| A sync is under way | 0.34; 0.46; 0.74 at london-4 | 0.58; 0.63; 0.76 at stockholm-6 | 0.60; 0.57; 0.80 at seoul-5 | 0.61; 0.62; 0.79 at amsterdam-6 | 0.46; 0.52; 0.74 at sao-paulo-8 |
| Stolen by the host | 0.24; 0.38; 0.86 at dallas-8 | 0.19; 0.40; 0.83 at dallas-7 | 0.18; 0.28; 0.79 at oregon-9 | 0.19; 0.36; 0.76 at oregon-10 | 0.22; 0.33; 0.76 at oregon-9 |

A typical checkout in the sale takes 54 ms where the network needs 20, and the p99 is twice its limit of 250. An operation costs 3.6 times [its floor](../costs-and-floors.md) of 153 µs.
Commit and travel are still nearly all of it. Threads wait for a core about as long as they run, and a sync is under way for three fifths of the time.

### 2. Doubled: carried, with a longer tail
The event took 34,000 writes a second, and nothing was left unanswered. Checkouts' p99 was 623 ms, and 616 with the kill. The longest checkout took 7.6 s, but some other operations took 24 s. The holder's thread was 91% busy.

### 3. `peak` misses, and once fails
It ran three times on 80 machines, so that a region had two. Checkouts' p99 at the full rate was **10,191, 264 and 265 ms, against 220.** The median machine lost 21, 16 and 17% of its time.

**The first run left 89,460 operations unanswered, with no fault but its hosts.** One machine of Buenos Aires lost 70% of its time, and handed its shelves and clients to the other, which lost 45%.
That was too much for it. Fifteen seconds later its proxies no longer heard other regions, and the first machine, being no worse by then, called itself fit again. The clients went on to Santiago, where one of two machines was as sick.
It took 45 s to end. The other regions hardly noticed, but for Mumbai and Bangkok.
Five proxies on one machine all hand over at once, each going by the room that its neighbours had before. We did not try to mend that.

### `flapping-region` ends, but costs too much
| | Never answered | Afterwards |
|---|---|---|
| d5a93777 | 1.8 million | |
| 4402b22a | 878,968 | no recovery in 39 s |
| 23c43b2b | **170,378** | checkouts' p99 was 0.5 s in the last phase, which began 14 s after the last cut |

Each is one run, on other hosts. During the cuts checkouts' p99 was 18 s. The sale kept its 1,640 writes a second throughout, and the busiest thread was again a stand-in's in Seoul, at 88 to 94%.

### 4. Three times the capacity: it keeps selling, and recovers
140,000 writes a second were asked of one event for 15 s, with no watchers. Its holder was full, and completed **50,800 checkouts a second, with a p99 of 963 ms.** Holds gave way, and waited 14 s at the median.
A backlog of a million was gone 20 s after the surge. 28,336 operations were never answered, and none of them was a checkout.
The sale began at 18,000 a second with no warning, and checkouts' p99 was 1.5 s in those first ten seconds.

### 5. Ten minutes: level for four, and then a collapse
20 million objects and 2 million idle connections, at 50,000 operations a second. To save money it ran on 37 machines of six cores, so that **each had eleven proxies, and most of a region.** Three of the worst hosts were left out.
We stopped it when it could not resolve its unknown outcomes. **So it has no report, and its history was not checked.** These are the means of the proxies' own metrics.

| Minute at the full rate | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Succeeded, a second | 124 | 124 | 124 | 119 | 95 | 75 |
| Refused, a second | 0 | 0 | 0 | 28 | 186 | 240 |
| Cores | 0.20 | 0.20 | 0.21 | 0.24 | 0.30 | 0.32 |
| Resident memory at its end, MB | 490 | 492 | 497 | 530 | 607 | 678 |
| Messages received, a second | 1,040 | 1,060 | 1,100 | 1,880 | 3,920 | 4,240 |
| Frames relayed, a second | 30 | 28 | 79 | 505 | 1,470 | 1,640 |
| Requests sent again, a second | 0.1 | 0.1 | 0.2 | 11 | 62 | 66 |
| Stolen at its end, % | 12 | 8 | 12 | 10 | 7 | 9 |

For 230 s checkouts' p99 was about 0.3 to 0.4 s. Then the host of Madrid's machine took 60% of its time, and its shelves lost their quorums. Within twenty more, proxies in half of all regions had slow rounds.
**The fleet never recovered,** though its hosts were then no worse than before. 10.8 million of 30 million operations were never answered. No proxy died, and no machine ran out of memory or disk.
Two minutes after the load had ended, the lab's retries still kept 15 to 66 threads waiting on each machine.

So one region's trouble can undo a fleet whose machines are about half full. A region's loss is survived on 80 machines, and on 100 of one core. [Its causes](../one-stall-undoes-a-fleet.md) are partly traced. This is the worst result of the series, and **no test in CI shows it.**

## What it cost
The runs on 400 proxies took 584 core-hours, and the three smaller fleets 60. With the earlier fleets that is 1,169 of the 1,200 allowed.
