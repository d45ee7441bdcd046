# Patience: how long followers wait for a silent leader

A holder whose port refuses connections is replaced when its lease ends, after 0.6 s. One that is paused, cut off or without power was
given a second ([failover](failover.md)), and `holder-loss` at 400 proxies stalled for 1.9 s on real machines. The target is 1.5 s.

[The timed simulator](timed-simulator.md) traced the worst checkout, from Madrid, at 1.72 s. It was 0.13 s old when the holder stopped. A second
was patience, and the election took under 0.1 s. The rest was four crossings of the world: the news of the new leader, the cart, and a retry that chased the cart.
Only the patience was long enough to matter.

| | |
|---|---|
| 0.7 s for all | An idle leader speaks every 0.2 s, so a pause of 0.5 s could depose it. Healthy machines have [stalled for that long](runs/capacity.md#the-stalls-of-200-to-500-ms) |
| Ask other proxies whether they hear it | They tell a cut from a pause, but not a short pause from a long one |
| **0.7 s, and one and a half times the longest recent gap, up to a second** | A leader that sends every few ms has no heartbeat's interval to allow for. It is also the one whose silence costs most |

Only the last was built. A gap is forgotten in 16 times its length, and a new term begins with the full second. So a leader that is
idle, new, or has stalled in the last seconds is given as long as before. It is the idea of the accrual failure detector (Hayashibara and others, 2004), without the statistics.
Patience never falls below the lease, so it has no bearing on safety.

| Stall of `holder-loss`'s pause | Before | After |
|---|---|---|
| 100 proxies | 1.52 s | 1.24 s |
| 400 proxies | 1.72 s | 1.51 s, with `--seconds 0.45` and the successor in Seoul |

The price is that a busy leader's first stall of 0.7 to 1 s is now an election. Simulated `flapping-region` at `--slowdown 1.4` and `overload` had none, but
the simulator has no stalls of unknown cause. If `FletchElectionsRecur` fires on healthy machines, look here first.

## What was left after the election
The slowest checkouts of that run had committed under the old leader, and their carts were in its outbox. The new leader treated those lanes as silent, and sent only
the last parcel of each, so that the taker had to ask for the others. That was one more trip round the world. A new leader now sends its whole outbox.

With 60 proxies the stall of a kill fell from 1.26 to 1.09 s. That of a pause stayed at 1.2 s, since no cart was caught in that run. At 400 proxies and `--slowdown 1.4`, one run each:

| | Longest stall |
|---|---|
| the holder is paused while all its voters are well | 1.27 s |
| `churn`'s nine faults from second 22 to 43, with the two kills a second apart | 1.13 s |

The 1.54 s that we began with was of `--seconds 0.45`, where the pause comes before the voter that was killed has been replaced, and the successor is in Seoul.

We stopped there. Patience, the news and the retry could still be overlapped, by sending copies to the likely successor before it has won. But the paused proxy's own shoppers
wait a second before they try another, and one of them took 1.25 s in the same run. No change to Fletch can shorten that.
