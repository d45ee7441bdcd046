# What the fixes after 4fe11fcb cost together

**The question.** Three fixes are on every operation's path: the sync of an answer's mark at its origin (bug 1190), the check of rights where answers leave (1010), and the origin's memory of ages (1014 and 1100).

**The method.** 20 real proxies on one quiet machine of 32 cores (AMD EPYC), at 7,500 operations a second. The two builds ran in turn, three times each. Every history was checked, and all operations were answered.

```sh
bin/fletch-lab run workloads/peak.json --regions 10 --proxies 2 --scale 0.05 --seconds 0.35
```

| | 4fe11fcb | With the fixes |
|---|---|---|
| A checkout's median, ms | 23.0, 23.0, 23.1 | 24.1, 23.3, 23.4 |
| Its p99, ms | 177, 176, 174 | 176, 175, 176 |
| Processor time for an operation, µs | 804, 846, 842 | 907, 812, 820 |

The host took a tenth of the machine's time in the first run with the fixes.

**What it shows.** The median is about 0.3 ms longer, which fits one more sync. Nothing else differs by more than the runs do. No fix was timed alone. Nor was a full cluster, a slow disk, a feed, or 400 shelves, whose table of marks is twenty times as large.

## Second witnesses and second syncs
Two later fixes are on every write's path too: the wait for a witness outside the shelf (bug 1460), and the sync of `store/synced` (1194). The same command ran on 26 cores, while the other six played `rough-day`.

| | Before them | With them |
|---|---|---|
| A checkout's median, ms | 23.7, 23.5, 23.8 | 51.3, 53.5, 51.2 |
| Its p99, ms | 179, 177, 175 | 183, 188, 184 |
| Processor time for an operation, µs | 819, 778, 809 | 948, 967, 945 |

**The median has more than doubled.** With two proxies in a region both vote, so the witness is abroad. A third proxy [removes most of that wait](#the-round-as-a-whole). We kept the fix, since the bug lost confirmed writes without a sign.

Both builds answered all of `rough-day` there. On cores that other work kept full, the new build fell to almost no answers within seconds, in both of two runs. The old one was not run like that.

## The round as a whole
The first command ran at 4fe11fcb and at ae33f184 in turn, three times each, on the quiet machine. So did the same with `--regions 7 --proxies 3`. These are the figures of the second phase. Every history passed its check.

| Proxies in a region | | 4fe11fcb | ae33f184 |
|---|---|---|---|
| 2 | A regional checkout's median, ms | 22.5, 22.4, 22.5 | 47.0, 47.3, 48.2 |
| 2 | Its p99, ms | 70, 70, 70 | 148, 146, 147 |
| 2 | A regional read's median, ms | 25.0, 25.0, 25.1 | 46.8, 47.3, 47.7 |
| 2 | A remote checkout's p99, ms | 236, 236, 236 | 290, 305, 289 |
| 2 | Processor time for an operation, µs | 713, 689, 728 | 973, 990, 1,016 |
| 3 | A regional checkout's median, ms | 22.4, 22.5, 22.3 | 25.7, 25.6, 26.1 |
| 3 | Its p99, ms | 27, 25, 25 | 39, 32, 33 |
| 3 | A regional read's median, ms | 24.3, 24.2, 24.1 | 25.7, 25.5, 25.9 |
| 3 | A remote checkout's p99, ms | 182, 183, 182 | 191, 189, 191 |
| 3 | Processor time for an operation, µs | 783, 780, 757 | 995, 998, 1,028 |

**A third proxy in each region removes most of the wait,** as the simulator had said: the median grows by 15%, and not by 110%. An operation takes 27 to 44% more processor time in both layouts. That has not been traced to single fixes, and no run measured what it does to capacity.
