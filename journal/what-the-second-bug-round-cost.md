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

**The median has more than doubled.** With two proxies in a region both vote, so the witness is abroad. The simulator says that a third proxy removes that wait, but no real run has shown it. We kept the fix, since the bug lost confirmed writes without a sign.

Both builds answered all of `rough-day` there. On cores that other work kept full, the new build fell to almost no answers within seconds, in both of two runs. The old one was not run like that.
