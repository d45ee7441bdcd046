# What watchers cost a new holder

**The problem.** In `record-sale`, 300,000 watchers should cost checkouts under a tenth at p99, also through the holder's death. [They had cost up to 100%](new-watchers.md#figures), and in that run 14,000 of their reads reached the new holder in one second.

## Options
| | |
|---|---|
| One read for all keys of a shelf | a new message, and a stadium's answers would still be 17 MB for 200 proxies |
| Only the proxy next to the break reads, and tells those beyond it to wait | a new message too, and two proxies that disagree on the way would wait for each other |
| The tree drops a hub that has lost its shelf | every orderly handover would then move the hub, and its queues of visits |
| **Four probes for each shelf, until one is answered** | chosen (`watch/fallbacks.go`). One proxy with 40 keys sent 80 reads in a story's outage, and now at most 12 |
| **The neighbours of a deposed hub subscribe straight at its successor, for 1.5 s** | chosen (`Feeds.aim`) |
| **A thousand watchers get a write every 200 ms, not 100** | chosen. With little other traffic, writing to them was 64% of the fleet's work. It costs up to 100 ms of lag |

## Figures
On the timed simulator: the whole sale at 200 proxies with a hundredth of the other traffic, for 3 s, and then 8 s in which the holder fails. Histories were not checked.
Each cell has the p99 of `sale_checkout` in those 8 s, and in brackets that of the lag. So short a phase gives the failure more weight than the workload's 20 s do.

| Fault, seed | No watchers | Before | Probes and 200 ms |
|---|---|---|---|
| kill, 1 | 1,711 ms | 1,894 (404) | 1,912 (628) |
| kill, 2 | 1,844 | 2,034 (334) | 1,830 (619) |
| kill, 3 | 1,873 | 2,003 (781) | 1,915 (475) |
| kill, 4 | 1,820 | 1,664 (382) | 1,889 (781) |
| pause, 1 | 1,955 | 1,889 (432) | 1,990 (721) |
| pause of a holder that is a hub, 2 | 1,825 | 2,042 (702), after 7,093 reads | 2,050 (**1,179**), after 2,167 |

No feed read for itself in the first five rows. In the last, probes alone saved checkouts nothing, and cost the watchers a round trip: the tree really was broken, since it keeps a frozen hub for 1.1 s.
So that was the cause, and the probes are only a bound for longer outages. These runs have all three changes, on a later build whose holders and failovers are faster:

| Fault, seed | No watchers | With them | Reads of neglected feeds | The 3 s before, without and with |
|---|---|---|---|---|
| pause of a holder that is a hub, 2 | 1,089 | 1,211 (455) | 0 | 509, 549 |
| kill, 5 | 1,104 | 1,060 (628) | 0 | 448, 468 |
| kill, 6 | 1,153 | 1,117 (444) | 4 | 433, 481 |

Over the nine pairs with probes, watchers cost from -4% to +12%, and 4% on average. **Three pairs miss the tenth,** by one or two points. We suspect the dead proxy's 1,500 watchers, who all come to one neighbour, and did not trace that.

`stadium-sale` had 200 proxies, almost no other traffic, phases of 5, 15 and 6 s, and no bypass yet. Checkouts' p99 with and without watchers:

| Seed | 3,000 a second | and the holder dies | 10,000 a second | Worst lag p99 |
|---|---|---|---|---|
| 1 | 287, 288 | 331, 360 | 397, 387 | 445 |
| 2 | 287, 288 | 342, 338 | 410, 427 | 436 |

**One pair of runs proves little.** Our first had 5,418 ms with watchers and 1,173 without. Without watchers the sale had moved to Stockholm before the kill.
With them it had not, and its shelf went to Tokyo and was handed back in mid-backlog. The earlier 100% may have been of that kind.

## The lab's own watchers
10,000 of them, on six real proxies with TLS and through a kill, took their generator 0.8 cores and 1.2 GB. A trail grows by about 25 bytes a second.
A sixth of those had been at the killed proxy, so the lag's p99 was 1.2 s. In the whole fleet that is one in 200.
