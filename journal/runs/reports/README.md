# Reports of earlier commits

These are the runs that the journal cites. None is of today's code: [Performance](../../../docs/performance.md) has those. `fletch-lab digest` and `fletch-lab goals` read them.
The rest of this page sums up the runs on many machines from before the first release.

These are real proxies on rented virtual machines, with fsync, TLS and tokens on. **The delays between the 40 regions are emulated,** and the runs last a minute or two.
Every operation's answer is checked. Each figure is the worst of the runs that are named beside it, with their commits.
**The figures for reads are from before reads were confirmed by a quorum.** A read now waits about as long as a write, and costs more CPU.
**They are of the plain shop,** which never reads the time. A call that does, as the holds and checkouts of a real shop do, takes one more floor.
A run that *failed* counts as the worst, and each run's figure then follows in brackets. Its folder of reports says why it failed.
The load is open loop: a wait runs from when an operation was due until its final answer, retries included. With no answer in 30 s it is *endless*.

**Halden's peak:** 400 proxies, 2 million objects, a ramp from a cold start, and then 150,000 operations a second (busy-hosts [run 1](busy-hosts/peak-400-1.json.gz); 801821d, 75 s).
A *floor* is the round trip to the nearest other region, the least that a saved write can take.

|  | Median, last phase | Slowest 1%, last phase | Slowest 1%, worst phase |
| --- | --- | --- | --- |
| **All checkouts** | 33.0 ms | 241 ms | 241 ms |
| Checkouts in the event's region | 32.3 ms | 88.2 ms | 92.6 ms |
| The same, in floors | 1.49 | 4.09 | 4.09 |
| Checkouts from another region | 180 ms | 324 ms | 332 ms |
| Reads in the object's region | 3.94 ms | 41.9 ms | 41.9 ms |

An operation cost 590 µs of CPU. The median proxy used 0.22 of a core and 153 MiB, and the busiest 0.32 and 177 MiB.

## Sales and bad days
The waits are of the slowest 1% of all checkouts, at 400 proxies. A row has the goals that it missed, or else those that it met. They ask for the worst of three runs, so with fewer a goal is not yet proved.
A *regional* operation is one in its event's region, and p50 is the median. A *stall* is the longest wait around a fault.

| What is played | Worst phase, ms | Last phase, ms | Never answered | Goals | Runs, commit and length |
|---|---|---|---|---|---|
| The peak | 241 | 241 | 0 | **Missed:** regional checkout p99, floors: **4.09**, goal 2.50<br>regional hold p99, floors: **4.17**, goal 2.50<br>regional read p99, ms: **41.9**, goal 10 | busy-hosts [run 1](busy-hosts/peak-400-1.json.gz); 801821d, 75 s |
| The peak on 1,000 proxies, at 375,000 operations a second | 1,692 | 255 | 0 | **Missed:** longest checkout, ms: **2,628**, goal 750<br>regional read p99, ms: **12.2**, goal 10 | fleet [run 1](fleet/peak-1000-shared.json.gz); d193214, 45 s |
| Baskets over two events | 405 | 405 | 0 | **Missed:** checkout p99 of the worse phase, ms: **405**, goal 400 | busy-hosts [run 1](busy-hosts/baskets-400-1.json.gz); 801821d, 60 s |
| Checkouts that gather overlapping objects | 548 | 301 | 0 | **Missed:** longest checkout, ms: **922**, goal 750 | busy-hosts [run 1](busy-hosts/gridlock-400-1.json.gz); 801821d, 55 s |
| One block wanted 5,000 times a second | 1,071 | 1,071 | 0 | **Missed:** longest checkout, ms: **5,235**, goal 750 | busy-hosts [run 1](busy-hosts/hot-block-400-1.json.gz); 801821d, 55 s |
| One block wanted 50,000 times a second, more than it can serve | endless | 279 | 899,817 | **Missed:** regional read p99 beside the sale, ms: **12,856**, goal 20<br>regional checkout p99 beside the sale, floors: **576**, goal 2<br>sale writes a second: **191**, goal 24,000<br>operations never answered: **39,409**, goal 0 | busy-hosts [run 1](busy-hosts/overload-400-1.json.gz); 1b81961, 90 s |
| A worldwide sale | 1,165 | 1,165 | 0 | **Missed:** longest checkout, ms: **6,226**, goal 750 | busy-hosts [run 1](busy-hosts/global-on-sale-400-1.json.gz); 801821d, 60 s |
| The same with [allotments](../../../docs/allotments.md) | 248 | 234 | 0 | **Missed:** sale checkout p50, regional floors: **1.53**, goal 1.50<br>sale checkout p99, regional floors: **3.38**, goal 3 | busy-hosts [run 1](busy-hosts/global-on-sale-allotted-400-1.json.gz); 1b81961, 60 s |
| Allotments sell out, while a holder and a region are lost | 286 | 286 | 1 |  | busy-hosts [run 1](busy-hosts/sell-out-allotted-400-1.json.gz); 6507c07, 60 s |
| A local sale that the world reads | 256 | 225 | 0 | **Missed:** sale checkout p99 in the last phase, ms: **123**, goal 100 | busy-hosts [run 1](busy-hosts/watched-sale-400-1.json.gz); 801821d, 60 s |
| A worldwide sale with 100,000 watchers | failed (endless; endless) | failed (endless; endless) | failed (3,204,224; 160,435) | **Missed:** watchers' lag p99, ms: **failed (50,799; 48,992)**, goal 400 | busy-hosts [run 1](busy-hosts/watchers-400-1.json.gz) (**failed**), [run 2](busy-hosts/watchers-400-2.json.gz); 1b81961, c62c042, 60 s |
| A million holds expire, while a holder is killed | 261 | 261 | 0 | Met at 6507c07: lateness of releases p99, ms: 130, goal 2,000<br>checkout p99: during the releases ÷ before: 1.07, goal 1.50 | busy-hosts [run 1](busy-hosts/expiring-holds-400-1.json.gz); 6507c07, 160 s |
| A backup, while a holder is killed | failed (242; 253) | failed (239; 246) | failed (0; 0) | **Missed:** the backup, s: **failed (endless; 10.9)**, goal 60<br>how far its cut was from one instant, ms: **failed (endless; 48.0)**, goal 0<br>checkout p99: during the backup ÷ before: **failed (endless; 1.00)**, goal 1.25 | busy-hosts [run 1](busy-hosts/backup-400-1.json.gz) (**failed**), [run 2](busy-hosts/backup-400-2.json.gz); 6507c07, c62c042, 105 s |
| A sale's holder is killed, and the next paused | 261 | 261 | 0 | Met at 1b81961: longest stall, ms: 1,392, goal 1,500 | busy-hosts [run 1](busy-hosts/holder-loss-400-1.json.gz); 1b81961, 75 s |
| A sale's holder stops for 80 ms of every 100 | 1,490 | 247 | 0 | Met at 801821d: sale checkout p99: from 5 s on ÷ usual: 1.02, goal 1.50<br>sale hold p99: from 5 s on ÷ usual: 1.02, goal 1.50 | busy-hosts [run 1](busy-hosts/stutter-400-1.json.gz); 801821d, 50 s |
| A tenth of the proxies come and go | 216 | 216 | 0 | Met at 014f388: longest stall, ms: 1,367, goal 1,500 | couriers [run 1](couriers/churn-400-shared.json.gz); 014f388, 90 s |
| A deploy, 20 proxies at a time | 666 | 364 | 0 | **Missed:** longest checkout, ms: **7,889**, goal 3,000 | busy-hosts [run 1](busy-hosts/rolling-deploy-400-1.json.gz); 801821d, 105 s |
| A tenth of the proxies die at once for 45 s, which strands some shelves | 28,431 | 246 | 85,858 | **Missed:** longest attempt in the third phase, on any shelf, ms: **5,007**, goal 1,500 | busy-hosts [run 1](busy-hosts/sudden-tenth-400-1.json.gz); 6507c07, 100 s |
| A region is killed, and another cut off | 225 | 225 | 0 | Met at 014f388: longest stall, ms: 2,923, goal 5,000 | couriers [run 1](couriers/region-loss-400-shared.json.gz); 014f388, 90 s |
| The busiest region turns slow, and is then cut off four times | endless | endless | 1,853,445 | **Missed:** checkout p99 in the slow phase, ms: **endless**, goal 1,500<br>longest stall, ms: **endless**, goal 5,000<br>checkout p99: last phase ÷ first: **endless**, goal 1.25<br>operations never answered: **1,853,445**, goal 0 | busy-hosts [run 1](busy-hosts/flapping-region-400-1.json.gz) (**collapsed 14 s before its first fault**); 1b81961, 120 s |

The machines, by folder of reports:
- [busy-hosts](busy-hosts): 400 proxies on 40 machines of 8 cores. Their hosts took up to 15% of the median machine's time, and 56% of the worst one's.
- [couriers](couriers): 400 proxies on 40 machines of 8 cores.
- [fleet](fleet): 1,000 proxies on 100 machines of 8 cores.

## Second by second
Each plot is of the run with the worst phase. A letter marks where a fault begins.

![Losing a holder: the slowest 1% in each second](plots/newest-holder-loss-400.svg)
![A deploy: the slowest 1% in each second](plots/newest-rolling-deploy-400.svg)
![A region that flaps: the slowest 1% in each second](plots/newest-flapping-region-400.svg)
![Ten times a sale's load: the slowest 1% in each second](plots/newest-overload-400.svg)

## Measured only on older code
- **One core for each proxy** carried the peak, on quiet hosts: 215 ms for all checkouts, and 1.65 floors for regional ones, or 2.54 in the ramp (one run, [couriers/peak-400](couriers/peak-400.json.gz) at 5a01a24).
- **The hot block collapsed on one core** ([one-thread/hot-block-20-one-core](one-thread/hot-block-20-one-core.json.gz) at 3056e8c), and held on two ([one-thread/hot-block-20-two-core](one-thread/hot-block-20-two-core.json.gz) at 3056e8c). Later code held on one, with 24 proxies on one machine (no report was kept; [journal](../../the-tree.md#on-real-processes)).
- **A core serves 6,500 to 7,200 operations a second,** where 8,000 were wanted (15 proxies on one machine, without TLS, at 5a01a24 and 413de01; [each run](../capacity.md), from `reports/couriers`).
- **The peak gained nothing from 423eff5 to c4de399.** On one machine the later took 1.10 times the CPU (three alternating pairs). On the same machines with 400 proxies, the earlier had a checkout p99 of 260 ms
  and took 560 µs an operation (one run), and the later 254 to 259 ms and 557 to 581 µs (three). These runs have no reports here.
- **Pulling every object,** as Halden's brief has it, had ten times the p99, for regional checkouts and for the hot block, and is not the default ([journal](../../placement.md)).
- **One PostgreSQL was a little faster** at p99 on 10 regions, and far slower at the median (one run, whose report was not kept; [journal](../../treating-the-peers-fairly.md)).
