# An ordinary day: where its time went

**The problem.** The fixes for old disks made `peak` slower and dearer. The goals were the waits from before them, for half the processor time.
Unless it says otherwise, a figure is of this command on a quiet machine of 32 cores, in its last phase, with the history checked:

```sh
bin/fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --tls --seconds 0.25
```

## Where it stands
Three runs each, in turn, with `--seconds 0.2`. Six more proxies, in 3 regions of 2, played beside them. **Every goal is still missed.**

| | Goal | 86c36ac3 | With a witness on the way |
|---|---|---|---|
| Checkouts' median, ms | 23 | 53.8, 64.7, 62.1 | 31.8, 27.2, 28.5 |
| The same with two proxies in a region | 23 | 65.3, 76.3, 75.3 | 29.8, 27.2, 28.4 |
| Their p99 | 172 | 240, 265, 259 | 191, 184, 186 |
| Regional reads' median | 24 | 45.2, 53.4, 51.5 | 29.7, 27.5, 28.2 |
| µs an operation | 520 | 1,098, 1,063, 1,071 | 894, 927, 932 |

The machine was fuller than in the runs below, and its host took more: 28 to 72 s of the processors' time in each old run. The newer build has all the other work up to then, and the later heartbeat below.
With less stolen, 1505b3b5b had medians of 23.9 to 33.9 ms and 815 to 929 µs, against 36.5 to 65.1 and 1,058 to 1,093. Runs this short include the first check of many shoppers' tokens.

**The last figures** are of a0e1d92e, with nothing beside it. Again there were three runs each, in turn, with `--seconds 0.2` and new seeds. All twelve histories were right. Every goal is still missed.

| | Goal | 86c36ac3 | a0e1d92e |
|---|---|---|---|
| Checkouts' median, ms | 23 | 54.3, 33.8, 35.8 | 24.6, 24.2, 34.4 |
| Their p99 | 172 | 288, 192, 197 | 182, 176, 220 |
| Regional reads' median | 24 | 43.3, 31.3, 32.7 | 26.8, 25.9, 30.7 |
| µs an operation | 520 | 1,037, 976, 1,051 | 846, 855, 860 |
| With `--proxies 2`: checkouts' median | 23 | 69.0, 68.4, 62.5 | 25.5, 25.3, 28.3 |
| – their p99 | | 218, 219, 211 | 179, 179, 195 |
| – regional reads' median | | 61.2, 60.1, 55.6 | 25.8, 26.0, 27.2 |
| – µs an operation | | 775, 753, 730 | 691, 671, 671 |
| Processors' seconds that the host withheld from both plays | | 81, 18, 19 | 122, 35, 108 |

**The comparison on 40 regions was run only [later](runs/the-last-timings.md).** The simulator has a median of 26.8 ms, a p99 of 213 and a regional p99 of 50.3. The best PostgreSQL's real figures are 28.2, 243 and 50.8.
On 4 real regions of 2 the regional PostgreSQL was still ahead at the median, by 27.2 against 28.1. That was one run on four cores of a busy machine. This is the command:

```sh
bin/fletch-lab compare workloads/peak.json --regions 40 --proxies 2 --scale 0.1 --seconds 0.15 --hold-for 2 --systems fletch,postgres,postgres-regional -- --tls
```

**Saturated cores were not measured well.** We ran three searches of `capacity` side by side, on three cores each, and in two rounds of three no step held, with up to 26% stolen.
The other had 6,618 operations for each core-second against 86c36ac3's 6,215, at 17,920 a second against 15,053. The goal is twice. etcd held no step from 11,000 a second, so there is no ratio to it.

## Each change by itself
One run each. A row has the changes of those above it, unless it is indented. Runs differ with what the host steals, so that is shown.

| | Checkouts: median; p99, ms | Regional reads: median | µs an operation | Cores stolen |
|---|---|---|---|---|
| Before | 36.0; 198 | 33.1 | 1,085 | 0.2 |
| No gap between rounds | 41.8; 209 | 36.8 | 1,051 | 3.5 |
| The count bypasses the cache | 35.3; 196 | 32.4 | 1,007 | 0.3 |
| Reads wait only for what they show | 33.7; 192 | 28.5 | 994 | 0.5 |
| – again | 34.7; 195 | 28.9 | 1,003 | 0.7 |
| – with the old gap | 34.8; 195 | 28.8 | 994 | 0.8 |
| – with one shelf in each region | 32.4; 192 | 25.4 | 809 | 0 |
| Direct writes begin without a worker | 31.7; 188 | 27.8 | 848 | 0 |

The last saving is no mere shift to the kernel's threads: the whole machine went from 18.3 busy cores to 16.4. [The front log](front-log.md) came after these runs.

**Reads.** An answer had the mark of its shelf's latest commit, so nearly every read waited for a sync, and at a voter for a second witness. It now has the mark of the last entry that changed its object.
That is still a true commit, so no message changed. A prototype had sent a count of entries beside the mark, which was not needed.

**The gap. Wrong guess:** that it explained the median here. These proxies were seldom paced. It does matter on fuller machines, where its timers took 7% of a profile, so the wait for a core now counts only as a proxy nears never being idle.
A surge does not suffer. On the simulator, twelve proxies on three cores were offered 24,000 operations a second. They answered 10,060 with checkouts' p99 at 1.7 s, and with the old gap 9,918 at 2.0 s. No quiet run of real proxies has shown that.

## What lost
**One shelf in each region** (commit 475556a3b) saves 19% above, and 37% with ten proxies in a region. But a lost holder then takes its whole region's objects with it. On the timed simulator, with 3 regions of 10 and three seeds:

| Checkouts' p99, ms | All shelves | One shelf |
|---|---|---|
| `holder-loss` | **70, 71, 73** | 88, 99, 98 |
| `sudden-tenth`, while a holder is paused | **230, 189, 215** | 240, 233, 265 |
| the same, after a tenth are killed | **71, 65, 55** | 83, 76, 85 |

That p99 comes first, so it lost [again](two-shelves.md).

**A held cart that stays with its event** (commit 8a99df915) spares a checkout from abroad its commit at home. We played it on the simulator, with 10 regions of 3 and one seed. Each shopper looked at her cart once after her hold. Ten seconds stand for minutes, since they outlast the short stay.

| The shopper thinks for | The cart stays for | Checkouts' p99, ms | Regional reads' p99.9 | Edits' and releases' p99.9 |
|---|---|---|---|---|
| 1 s | no time | 181 | 85 | 84 |
| 1 s | 5 s | **171** | 283 | 84 |
| 10 s | no time | 179 | 85 | 81 |
| 10 s | 5 s | 178 | 279 | 144 |
| 10 s | as long as its hold | 175 | 270 | 168 |

It would reach the goal for the lab's shoppers, and not for real ones. They would gain 10 ms at most, and pay a trip across the world for each look at their carts.

**Reads by lease** are not shipped. A prototype had each read bring a reading of its origin's clock, and the holder answer at once within its voters' lease.
Real reads took 0.7, 0.8 and 2.8 ms at the median. On the simulator the median and p99 went from 25.5 and 34 ms to 1.2 and 3.6, and an operation from 565 to 543 µs. One failover's stall grew from 433 to 760 ms.
But a story gave a stale read whenever both machines that timed the lease were frozen, and one host may carry both. Two hundred fault seeds did not notice. Halden asked for never.

**A read that waits for no append** (commit ff7e4bedf) asks the far voter within 4 ms, and not half a round trip. On the simulator reads' median went from 26.6 to 24.5 ms, and an operation from 542 to 577 µs.
Nobody notices 2 ms, so it lost.

**A later heartbeat for the near voter** (commit 83bcbcbb7) spares two fifths of those, and took 3 regions of 4 from 551 to 543 µs. That is too little for a rule, and it took the saving of going straight to holders just below its test's 6%.
To let bookkeeping wait a tick for another's witness saved nothing.

**Syncs that overlap** were not built. Two direct writes at once took 0.29 ms each, against 0.25 alone, so the disk allows it. But on 120 rented proxies a sync took 0.7 ms at the median and 1.2 on average, and one was under way 40% of the time.
By their histogram a record waits 0.8 ms for the one before, so a checkout would gain 1.6 at most. And a start could no longer tell a lost write from one that was overtaken. A leader sends before it has synced already.

## What stands in the way
**Two syncs in series,** a voter's and [a witness's](a-witness-on-the-way.md), and four hops within regions. The p99 is the way through two couriers: in four of the simulator's traces, the hops within regions were 2 to 6 ms of 178.

**Packets.** This is what an operation causes on the simulator. Nearly each packet wakes a proxy, and so does each sync.

| Packets, with their answers | Requests | Appends: near; far | Heartbeats: near; far | Witnesses | All | Syncs | Wake-ups |
|---|---|---|---|---|---|---|---|
| 10 regions of 4 | 1.2 | 0.6; 1.0 | 0.3; 0.4 | 0.5 | 4.0 | 0.9 | 4.8 |
| 40 regions of 2 | 0.8 | 0.7; 1.2 | 0.7; 0.9 | 1.1 | 5.7 | 1.6 | 7.4 |

Real proxies also wake once more for each far packet, to emulate its delay.

**Nothing is batched at this load.** A proxy gets 375 operations a second, and wakes for nearly each packet and sync. A profile of nine real proxies, with the kernel, in percent:

| Links | Sleeping and waking | Clients and tokens | Routing and custody | Raft | The log | Applying and procedures | The rest |
|---|---|---|---|---|---|---|---|
| 23 | 17 | 17 | 15 | 9 | 8 | 6 | 5 |

No function of ours has 1% to itself. Allocating and collecting are about 5%, spread over those, so the 8 to 15 kB of an operation are not the next step.
Only fewer packets would halve this: fewer shelves, or rounds 2 ms apart, which saved a prototype 31% for 7 ms more. Both cost checkouts.

## The other features
Nine real proxies on four cores of a busy machine, in ms. A round trip is 20, and the command line takes 22 to start. Large is 218 kB, and the long jobs have 50,000 small objects and ran once.

| | HTTP | Python | TypeScript | Command line |
|---|---|---|---|---|
| A read: small; large | 25; 26 | 23; 37 | 24; 37 | 48; 57 |
| A write: small; large | 28; 44 | 29; 57 | 29; 59 | 67; 99 |
| All keys | | 6,973, **now 820** | **now 850** | 1,160 |
| All keys and values | | 7,133 | 7,242 | 7,728 |
| An import; a backup | | | | 22,018; 3,998 |
| `status`; `deploy`; `history`; a watch's first state | | | | 252; 407; 890; 195 |

Two clients asked for pages of 1,000 keys, and now ask for 10,000. A page with values still reads 1,000 objects at most, one by one, and takes 140 ms. That and the import are the worst that is left.
