# A holder with nothing to spare must still recover

**This mended the collapse in the simulator, and only eased it on real machines.** At 400 proxies it came again. See [below](#on-real-machines).

**Only five of the runs in this file have reports.** They are marked below. Most variants that lost are in no commit, so they cannot be run again.

## The problem
On machines with busy hosts, `flapping-region` collapsed in five runs of five. We blamed the slow region, but the one run of them with a report had collapsed 14 s before its first fault. The timed simulator recovered at any slowdown that we tried ([bad-days.md](runs/bad-days.md)).

## Making it cheap
The collapse is local to Osaka, Tokyo and Seoul, so it needs only six regions with Osaka's full traffic: `lab/plans/slow-region.json --regions 6 --scale 0.15 --rate 43000`. That collapsed at the first try on twelve machines.
A throwaway line in each proxy's log, once a second, then showed the new holder of the sale:

| Seconds after it took over | Operations run | Wants received | Waiting in its queue | The oldest, in s |
|---|---|---|---|---|
| 4 | 1,887 | 3,133 | 12,300 | 1.3 |
| 8 | 1,691 | 3,713 | 26,200 | 2.1 |
| 15 | 544 | 3,537 | 32,300 | 4.5 |

Before the fault the sale's holder ran 3,000 a second, with its loop 55 to 70% busy. **Our mistake with the simulator was to slow down whole machines.** Then all proxies batch more, and each gets cheaper. What matters is one loop that is nearly full.
With `--cores 16 --slowdown 2.5` or 3 the simulator collapses as the machines did, in a minute.

Our two suspects are not needed for it. With the throttle off nothing changed, and the simulator has no handshakes.

## The causes
Each was switched alone. A figure is the backlog in thousands of operations, 15 s after the fault, for three seeds. A healthy one is 4. These switches were not committed.

| Change | Backlog |
|---|---|
| none | 30, 32, 46 |
| no throttle | 29, 31, 47 |
| no migration from a shelf that is led abroad | 32, 31, 47 |
| no centre | 28, 32, 45 |
| voters spread, so that each proxy succeeds one shelf | 35, 36, 31 |
| the old leader drops what it has parked | 30, 37, 39 |
| wants pass the queue | 17, 37, 44 |
| wants and parcels pass the queue (A) | 7, 33, 34 |
| a proxy that lags hands over all but its busiest shelf (B) | 24, 34, 36 |
| no object moves for good because an operation is late (C) | 7, 4, 24 |
| A and B | 17, 32, 36 |
| A, B and C | 4, 5, 4 |
| those, dropping, and a quicker handover (D) | 3, 4, 4, and all within 6 s |

- **A. Only new work waits.** Requests expired in the queue, but wants and parcels did not. Their senders repeated them, and no origin's gate held those back. In the end they were all that the holder worked on.
  They also belong to operations that keep other regions' busy objects. The price is longer rounds, so a round now takes 64 requests, where it took 256 requests and parcels.
  Under `overload` at 10 × 4 the p99 of regional reads was 34 ms before, and then 71, 42 and 30 with 256, 128 and 64. On real processes 64 cost a fifth of the writes and did not help the reads, so [it is now 224](the-tree.md#on-real-processes).
- **B. A crowded proxy (8bbf204, taken out in bb19d70).** All of a region's leaders choose their successors at once, by loads that are about to change, and the sale's new holder led three shelves in both real runs.
  With the other changes in place this rule did nothing here, though it took a holder's pause from 2,033, 2,039 and 1,867 ms to 1,893, 1,645 and 1,836. On real machines every successor lagged too.
  There were over forty further handovers in 20 s, each an outage for its shelf's partners. Its story did show that the shelf of a *dead* proxy could still be a [hot potato](fitness.md#a-hot-potato), and that stays mended.
- **C. Lateness is no evidence about placement.** [The rule](the-centre.md#a-collapse-with-idle-processors) took a late operation to mean that loans were waiting for each other. Behind a slow holder every basket
  is late, so the world's busy events piled onto the proxy that had least room. Sparing only far busier takers left 4, 24 and 25. Sparing shelves that are led abroad left waits that kept growing.
  We could not simply delete it: without it [a drawn workload once collapsed](going-home.md). So **the rule now needs a want that has had to be repeated,** which loans that wait for each other bring about, and a slow holder does not.
  Compared last, beside [shared parcels](the-tree.md) and [going home in parts](going-home.md), every backlog cleared, with 64 requests to a round:

  | | As it was | Only for repeated wants (kept) | Deleted |
  |---|---|---|---|
  | seconds until the slow region's p99 was under 1 s, by seed | 12, 10, over 14 | 10, 9, over 14 | 10, 9, 9 |
  | draw 1175: p99 in its trouble, and at the end | 2,129, 525 | 2,946, 504 | 3,097, 483 |
  | draw 1072: the same | 1,102, 588 | 1,107, 618 | 1,477, 842 |

- **D. An unfit leader does not wait for its commits.** It had waited up to 0.4 s while serving nothing, and a shelf cannot open until its partners have handed over too. Each second of that outage brings the successor
  several seconds' worth of requests, since origins and clients both retry. With a stuttering holder, the sale's p99 in the first five seconds went from 5.2 and 6.2 s to 2.3 and 2.2.
- **Parked messages** were all retried at every tick. With 16,000 of them the old leader's rounds took 0.3 s, and in one real run its handover timed out. The simulator does not charge for that. Ticks now retry about a thousand each.

## On real machines
[Twelve machines](runs/reports/slow-region/README.md), in two sets, whose hosts took up to a fifth of their time. Each entry is one run: checkout p99 in seconds, in the 14 s around the fault's start, and in the 8 s after those, while it lasts.
Under a second in those means that the backlog has gone. Every history was right.
The five runs with a † have reports. Only the rows that name a commit can be run again.

| | Runs | Recovered |
|---|---|---|
| before | over 30, 24; 26, 22 | 0 of 2 |
| the table's last row | **1.5, 0.6**; 5.5, 6.3 | 1 of 2 |
| 93deb21, with B | 14, 13†; 14, 12†; 2.5, 0.6 | 1 of 3 |
| the same with no rule for late operations, and dropping | 14, 10 | 0 of 1 |
| **without B, as in bb19d70** | 2.5, 0.6; 5.4, 0.7; 19, 16†; 3.0, 0.7†; 7.3, 5.3†; 6.6, 9.0; 13, 11 | **3 of 7** |
| and the throttle goes only by the queue | 4.0, 0.7; 7.7, 11 | 1 of 2 |
| and no throttle | 2.8, 0.7; 3.3, 0.8; 2.2, 0.7; 9.0, 9.4 | 3 of 4 |

We believed the first good run, and should have repeated it at once. These runs do not prove that B did harm. We took it out because nothing showed a gain either, and it was one more rule.

What they do show:
- **The holder is full before the fault.** In one run its loop was 82% busy, and another fell behind with no fault at all. It ran only 3,000 operations a second, beside 5,000 reads and 1,500 clients of its own.
  The same code takes [21,000 on a quiet machine](the-tree.md#on-real-processes), in runs without reports. So the sale has no slack there, whatever happens at a handover.
- **The throttle may make it last.** It cut each origin to between 4 and 8 operations a second while the queue was at times empty, because rounds were long for want of a processor. Switching it off is no cure, and `overload` needs it.

**At 400 proxies `flapping-region` collapsed again** (93deb21, one run, of which only [the progress](runs/reports/slow-region/flapping-region-stopped.txt) was kept). From about 15 s after Osaka slowed, three operations in ten went unanswered, until we stopped it. One look at the machines gave a new suspect.
Their traffic goes through a tunnel with one thread, and on Osaka's, Tokyo's and Seoul's that thread was 91 to 97% busy. In Frankfurt it was 63%, and in a run with six regions it stayed under 80%. Seoul's host also took 31% of its time.
Ten proxies of a busy region share that one thread, so those machines may simply be out of packets. The simulator limits a machine's bytes, and not its packets.

## What to try next
1. Give the simulator a limit on packets for each machine, and a host that takes time. On real machines, run once with the three busiest regions on two machines each, to tell our faults from the machines'.
2. Take other work off a full holder without a handover: its own clients, relaying, and the reads of hot objects.
3. Let the throttle notice when a lower credit does not lower the lag.
