# An ordinary day: where its time went

**The problem.** The fixes for old disks made `peak` slower and dearer. The goals were the waits from before them, for half the processor time.
Unless it says otherwise, a figure is of this command on a quiet machine of 32 cores, in its last phase, with the history checked:

```sh
bin/fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --tls --seconds 0.25
```

## Where it stands
Three runs each, in turn, with `--seconds 0.2`. The newer build also has the other work of these days, such as cheaper procedures. **Every goal is still missed,** the waits narrowly.

| | Goal | 86c36ac3 | 1505b3b5b |
|---|---|---|---|
| Checkouts' median, ms | 23 | 65.1, 40.1, 36.5 | 33.9, 23.9, 25.6 |
| Their p99 | 172 | 262, 204, 199 | 193, 176, 181 |
| Regional reads' median | 24 | 52.9, 35.6, 33.1 | 30.8, 25.7, 27.1 |
| µs an operation | 520 | 1,093, 1,059, 1,058 | 929, 815, 902 |
| Seconds for which the processors waited for the host | | 106, 29, 14 | 110, 1, 93 |

Runs this short include the first check of many shoppers' tokens.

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

## What stands in the way
**The witness's sync follows the commit.** With two proxies in a region that is a second round trip, and the median is still doubled there. A witness that saves uncommitted entries beside the commit took a prototype from 42 to 22 ms.
It failed 12 stories of old disks, has no model yet, and was not built. Saving only the entry's *mark* early will not do, even once both voters at home have synced it. If those two disks then went back, a sound shelf would stop, where today it outvotes them.
So the witness must hold the entries, and a candidate must adopt them.

**Nothing is batched at this load.** A proxy gets 375 operations a second, and wakes for nearly each packet and sync. A profile of nine real proxies, with the kernel, in percent:

| Links | Sleeping and waking | Clients and tokens | Routing and custody | Raft | The log | Applying and procedures | The rest |
|---|---|---|---|---|---|---|---|
| 23 | 17 | 17 | 15 | 9 | 8 | 6 | 5 |

No function of ours has 1% to itself. Allocating and collecting are about 5%, spread over those, so the 8 to 15 kB of an operation are not the next step.
Only fewer packets would halve this: fewer shelves, or rounds 2 ms apart, which saved a prototype 31% for 7 ms more. Both cost checkouts.
