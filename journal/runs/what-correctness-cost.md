# What correctness cost

The published figures are from before [the fixes of the bugs since 52a7f88](../README.md#bugs). This is that commit against 5d33ad2, which has nearly all of the fixes.

`fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --seconds 0.4 --tls`: 40 real proxies and the load on one otherwise idle machine of 32 cores,
with emulated delays, at 15,000 operations a second. Each ran three times, in turn. The figures are the last phase's: the median run, and the range. Every history was right, and nothing was refused.

| | 52a7f88 | With the fixes |
|---|---|---|
| Read in the object's region, median | 0.77 ms (0.69 to 0.79) | **26.8** (24.8 to 31.7) |
| The same, slowest 1% | 4.3 ms (2.3 to 8.6) | **78.4** (74.6 to 80.6) |
| Read from another region, median | 120 ms (120 to 121) | 156 (152 to 158) |
| All checkouts, median | 23.3 ms (22.7 to 23.5) | 27.7 (24.4 to 33.5) |
| All checkouts, slowest 1% | 177 ms (176 to 178) | 191 (186 to 202) |
| CPU an operation | 741 µs (649 to 768) | **1,022** (926 to 1,108) |
| Wide-area bytes an operation | 473 (471 to 482) | 547 (542 to 551) |
| The whole run, with its set-up and its check | 53 s (51 to 54) | 74 (71 to 77) |

The reads pay for [bug 8](../bugs/bug-08-frozen-holder.md): a quorum confirms each. That alone had cost up to a quarter more CPU in a trial. The rest of the CPU was not traced to its fixes, and neither was the longer run.
The machine was over half full, so some of the checkouts' longer wait may be a wait for a processor. Nothing was measured at 400 proxies.

The longer run is probably the lab's last reading of every object, which is 16 reads at a time at each proxy, each of which now takes a round trip. With 12 proxies and 217,000 objects that reading had not ended after 55 s.

## A surge
Twelve real proxies on two cores had 4,200 operations a second of the peak's mix, then 21,000 for 10 s, and then 4,200 for 40 s, with 40,000 carts. This is 52a7f88 against 9c1294c, three runs each in turn. Every history was right.

| | 52a7f88 | With the fixes |
|---|---|---|
| Slowest 1% of checkouts before the surge | 344, 295, 210 ms | 591, 273, 331 |
| The same from 10 to 30 s after it, against before | 1.1, 1.9, 1.1 times | **endless**, 1.1, 1.0 |
| The same at the end | 1.3, 0.7, 1.1 times | **27**, 1.1, 0.8 |

**One run of three had not recovered 40 s after the surge.** In that run the machine's host kept its processors waiting for 80 s in all, against 31 s in the old build's worst and about 1 s or less in the other four.
So it may be the machine, but the new build also has less room at the same rate. Three earlier runs with 200,000 carts were stopped after 200 s without a report, probably in that last reading.

The same surge was run again on a machine whose host kept it waiting for under half a second in each run: d2d1e7d against 88637f7, which has [bug 162](../bugs/bug-162-flood-through-many-origins.md)'s change to the work queue.
All six runs recovered, met every goal of that size of surge, and had no election. The lab is one caller, so this shows that the queue still serves such a load, and not what the change does among several.

| | d2d1e7d | 88637f7 |
|---|---|---|
| Slowest 1% of checkouts before the surge | 361, 237, 291 ms | 260, 300, 333 |
| The same from 10 to 30 s after it, against before | 2.6, 1.4, 2.0 times | 1.3, 1.3, 1.1 |
| The same at the end | 0.9, 1.0, 0.9 times | 1.1, 0.8, 0.8 |

And once more after [bug 160](../bugs/bug-160-ctx-now-after-a-freeze.md)'s check of the time and the fixes up to bug 268: 5306b82 against 159bb1a. Every history was right, and there was no election.

| | 5306b82 | 159bb1a |
|---|---|---|
| Slowest 1% of checkouts before the surge | 448, 267, 229 ms | 344, 250, 383 |
| The same from 10 to 30 s after it, against before | **5.8**, 1.3, 2.3 times | 1.1, 2.4, **endless** |
| The same at the end | 1.0, 1.0, 1.3 times | 0.8, 1.1, **48** |

**One run of the new build had not recovered 40 s after the surge,** and one of the old recovered late. In the first of these the machine's host kept its processors waiting for 128 s in all.

So four more runs of each were made, on a host that kept them waiting for under a second. All recovered by the end, with right histories and no election. The new build met every goal each time, and the old one missed one once.
But the new build has less room at this rate: in the median it wrote 30% less during the surge, and took longer to work it off. That was not traced to a fix. Each hold's check of the time is the likeliest.

| | 5306b82 | 159bb1a |
|---|---|---|
| Slowest 1% of checkouts before the surge | 374, 280, 263, 308 ms | 323, 357, 294, 419 |
| Writes a second in the surge, against those at 7,000 operations a second | 0.61, 1.14, 1.27, 1.23 times | 0.94, 0.91, 0.76, 0.51 |
| Slowest 1% of checkouts from 10 to 30 s after it, against before | **5.7**, 1.0, 1.1, 0.9 times | 2.9, 2.1, 4.6, 3.7 |
| The same at the end | 1.0, 0.9, 0.9, 1.0 times | 0.9, 0.7, 0.9, 0.7 |

## The last fixes
The peak at the top of this page, on 40 proxies: 159bb1a against e6113fe, which has the fixes up to bug 349. Each ran three times, in turn, on a machine whose host took 2 to 8% of its time.
Every history was right. No cost shows. The new build's runs were a little less disturbed, so its lead is no gain.

| | 159bb1a | e6113fe |
|---|---|---|
| Read in the object's region, median | 32.5 ms (30.4 to 33.8) | 28.7 (27.9 to 29.1) |
| All checkouts, median | 34.2 ms (31.9 to 36.1) | 30.0 (29.1 to 30.2) |
| All checkouts, slowest 1% | 204 ms (198 to 210) | 196 (191 to 196) |
| CPU an operation | 1,130 µs (1,111 to 1,131) | 1,076 (1,054 to 1,098) |

## The fixes since the first release
Did the fixes of wrong answers since 1261a67a slow an ordinary checkout? This is that commit against c2b259a5, with the real shop, on 40 proxies and one otherwise idle machine of 32 cores.
The newer lab drove both. They ran in turn, without a warm-up, with the seeds 8101, 8102 and 8103.

```sh
NEW/bin/fletch-lab run workloads/WORKLOAD.json --regions 10 --proxies 4 --scale 0.1 --tls --seed SEED --fletch SIDE/bin/fletch
```

All twelve histories were right, and every operation was answered. The figures are the last phase's, in the order of the seeds. Waits are in ms.

| `peak` | 1261a67a | c2b259a5 |
|---|---|---|
| All checkouts, median | 79.1, 66.6, 68.0 | 69.3, 68.2, 79.5 |
| All checkouts, slowest 1% | 281, 245, 247 | 251, 248, 283 |
| Read in the object's region, median | 43.0, 35.8, 37.0 | 37.6, 37.1, 43.3 |
| CPU an operation, µs | 1,155, 1,197, 1,212 | 1,207, 1,212, 1,154 |
| The generator was late | no, no, no | no, no, no |
| Time taken by the machine's host | **8.4%**, 0.2%, 0.2% | 0.2%, 0.1%, **10.2%** |

| `hot-block` | 1261a67a | c2b259a5 |
|---|---|---|
| All checkouts, median | 347, 237, 271 | 269, 228, 252 |
| All checkouts, slowest 1% | 2,016, 852, 706 | 711, 654, 691 |
| Read in the object's region, median | 93.2, 58.7, 67.9 | 70.3, 56.9, 65.6 |
| CPU an operation, µs | 823, 925, 898 | 889, 933, 904 |
| Refusals with 429 | 58,471, 2,014, 487 | 402, 512, 1,358 |
| Expiries late, slowest 1% | 24,254, 5,647, 4,259 | 3,303, 3,394, 4,382 |
| The generator was late | **yes** (30 held back), no, no | no, no, no |
| Time taken by the machine's host | **15.9%**, 0.2%, 1.1% | 2.4%, 0.1%, 0.7% |

No cost shows beyond the old build's range. In the undisturbed runs of `peak` the new median is about 1.5 ms (2%) higher, which two runs of each cannot tell from noise.
The old build's first `hot-block` was disturbed, so the new build's lead there is no gain.

One difference is steady. A whole pair of runs, with the lab, the set-up and the check, took 4,178, 4,166 and 4,157 s of CPU with the old build, and 4,329, 4,331 and 4,326 with the new: 3.9% more.
The proxies' CPU for each operation of the last phases does not show that much, and it was not traced.

### A rough day
The same command and machine size, with 1d8417b0 as the new build. The old build ran only once, for want of time, so this shows that the new one is right, and says little about which is faster.

| `rough-day` | 1261a67a, seed 8201 | 1d8417b0, seeds 8201, 8202, 8203 |
|---|---|---|
| The run | **failed** | right, right, right |
| Never answered | 13 | 0, 0, 0 |
| Waited over 1 s | 6.6% | 5.7%, 6.6%, 7.5% |
| All checkouts, median | 141 | 135, 131, 139 |
| All checkouts, slowest 1% | 11,272 | 9,228, 10,494, 12,805 |
| Read in the object's region, median | 58.7 | 56.3, 54.7, 57.8 |
| CPU an operation, µs | 1,088 | 1,061, 1,086, 1,065 |
| Stall when a tenth of the proxies are killed | 1,389 | 1,652, **22,334**, 1,995 |
| Stall when the sale's holder is wiped | 1,923 | 1,666, 1,927, 1,892 |
| Stall when it is rolled back | 1,623 | 1,587, 1,672, 2,026 |
| Stall when it is slow | 4,294 | 4,805, 5,014, 3,721 |
| Stall when all are killed | endless | 21,730, 19,334, 28,383 |
| **The generator's lateness**, slowest 1% | 342 | 335, 324, 448 |
| Operations that it held back | 157,993 | 138,825, 143,790, 173,341 |
| Time taken by the machine's host | 0.8% | 1.3%, 0.4%, 1.5% |

The generator was late in every run, so the waits are too long by an unknown amount. The old build had two violations. Two of its proxies' logs said that their disks' proxies had been removed,
and at least one exited for that, as in [bug 390](../bugs/bug-390-a-copy-from-before-a-wipe.md).

The stall of 22 s was not traced, and the old build did not play that seed. The four proxies stay dead for 15 s, and redundancy was back only after 17 s, against 10 in the other runs. So they may have been a majority of one shelf.
One more try of that seed, with 1261a67a and 11d5e844, gave no verdict and no figures. The host kept the processors waiting for 1,618 and 670 s in all, and our limit of 232 s ended both runs before their reports.
