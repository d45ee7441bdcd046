# What grew with the square of the fleet

## Plans
The atlas's leader plans four times a second, on the thread that serves its operations. `BenchmarkPlan` in `controller`, in ms, once each on a busy machine:

| Proxies | Calm | A tenth die | A tenth of the shelves retire |
|---|---|---|---|
| 400, before and after | 4.6, 1.5 | 5.3, 2.3 | 24, 2.4 |
| 1,000 | 21, 5.6 | 26, 9.8 | **184, 6.1** |
| 4,000 | 247, 17 | 274, 58 | 3,778, 35 |

We expected to need incremental plans, or a thread for them. Either would have let a plan act on news that had changed under it. The profile showed three plain loops instead:
- Each comparison of two successors went over all shelves, and each candidate's room was worked out before its distance.
- Each shelf sorted a whole region's proxies to spread successions, and allocated for each one's room.
- Each shelf added up every region's load.

On a machine whose host stole time, 1,000 proxies later took 6.2, 10.9 and 10.9 ms. A fifth of that was the stable sort of each shelf's regions. Sorting plain numbers gives the same order:
in two alternating runs on a busy machine, a tenth dying went from 9.7 and 9.8 ms to 8.2 and 8.7, and a tenth retiring from 8.4 and 8.3 to 5.9 and 8.1. The goal of 10 has little slack.

A retirement still goes over all shelves once, so a tenth of 4,000 is still quadratic, at a small constant. The benchmark leaves out encoding and sending a changed atlas.

## Pings without a leader
A proxy goes by its atlas for 2 s after the leader, or most proxies, have shown none newer. Without a leader each asked all others, every second.

| Option | Why, or why not |
|---|---|
| Ask less often | The lease is 2 s, so it saves a third at most |
| Ask only a bare majority | Half, and one silent proxy spoils the round |
| The hub tells how long ago its own poll was | That rests on the hub's clock, which may have been frozen |
| **The hub answers a request with a poll that began after it** | Chosen. It rests on no clock |

In `TestWithoutALeaderOnlyHubsAskEverybody`, 100 proxies in five regions went from 10,238 pings a second to 2,497, the tree's included. For 1,000 in 40 regions that works out to about 100,000 in place of a million.
`spec/permits.pml` needs no change: its step takes the time at which most were not yet informed, and a request's stamp is earlier than the hub's poll.

Clusters of under 64 proxies ask directly, as before, and the simulator lowers that threshold. Everybody still asks everybody after a power cut, and while no majority answers.
A proxy whose shelf lacks a voter also still asks all for [a proof](../docs/guarantees.md#a-freeze-through-a-recovery), if a request without a date needs one.

## Restarts with 20 million objects
That is 50,000 on a shelf. Nine real proxies in three regions each had so many, of 140 bytes, and the receipts of 130,000 writes. No clients ran meanwhile, links were not limited, and other work kept the machine half busy.
Seconds from the start of the process, for three proxies each, with four to seven replicas:

| | Takes requests | Holds its shelf again | Every voter is healthy |
|---|---|---|---|
| killed and restarted | 1.5, 2.4, 1.9 | 3.6, 5.0, 4.3 | 4.3, 5.0, 5.4 |
| with an empty disk | 1.7, 1.6, 1.7 | 4.7, 4.5, 4.5 | 4.7, 4.9, 5.5 |

The goals were 5 s and 10 s, so nothing was changed for this.

`lab/plans/large-restarts.json` does it under load, on `--regions 3 --proxies 2 --jwt none`. Each proxy has 50,000 objects, has taken 107,000 writes since they were loaded, and serves 1,250 operations a second.
In one run on 16 cores, every shelf was whole again 3.0 s after the kill, and 3.6 s after the wipe. No wait was over 0.5 s, and the history passed. Links were not limited.
