# What correctness cost

The published figures are from before [the fixes of the bugs since 52a7f88](bugs.md). This is that commit against 5d33ad2, which has nearly all of the fixes.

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

The reads pay for [bug 8](bug-08-frozen-holder.md): a quorum confirms each. That alone had cost up to a quarter more CPU in a trial. The rest of the CPU was not traced to its fixes, and neither was the longer run.
The machine was over half full, so some of the checkouts' longer wait may be a wait for a processor. Nothing was measured at 400 proxies.
