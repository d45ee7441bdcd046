# Follow-ups: calls for later that run exactly once

[The manual](../docs/follow-ups.md) says what they do. Figures are from [the timed simulator](timed-simulator.md), one run each, unless they say otherwise.

## Exactly once
A client's operation runs once because it leaves a receipt. That will not do for a call that is a month late, since receipts last minutes. So a follow-up
belongs to an object, its *carrier*, and moves with it in parcels. It is added in the log entry of the operation that made it, and removed in the entry of its own run.
The carrier is among the run's keys, and an object is in one place at a time, so a second attempt finds nothing to run. Leaders may therefore try as often as they like.

The log has differences: "add this one", "remove that ID". A leader's index by due time follows the committed state, which is why no message leaves early.
A new leader builds it by walking its carriers, 2,048 in a round, and serves meanwhile.

## What carries it
| | Why not, or why |
|---|---|
| Always an object that its maker wrote | The run needs its carrier. A hot block that tells a distant allotment of something would be dragged across an ocean for it. And with 100,000 holds it could not move |
| Always a stub of its own | Twice the memory, and a stub must be allocated each time. All the holds of a sale would stay on the hot block's holder, where they were made |
| **An object that both name, if it is quiet. Otherwise a stub** | A hold's expiry goes home with its cart, and the block carries nothing |

Quiet means up to 16 follow-ups and 8 KiB. A stub is an absent object with a reserved name, chosen so that its bucket is on the same shelf: it needs no message to anyone.
Empty ones are used again. A shelf that has no bucket falls back on the maker's first key, up to 256, and then refuses.

That was meant for shelves that are new or retiring. But names were sought only among the region's 128 buckets, and with 40 proxies in a region 5 shelves of 120 had none for good.

| Cure | |
|---|---|
| Fetch stubs from a neighbour | A stock to keep up, which the sweep would keep returning, and a wait for another shelf. Not built |
| Deal the region's buckets evenly | It ends at 128 proxies in a region. Not built |
| Use any bucket that the shelf has | By calculation, one shelf in ten has none at all with ten regions of 100. And a search for a name in one bucket of 1,024 takes as many hashes |
| **That, with one of the 1,024 buckets without a region dealt to each shelf, and names that state their bucket** | Chosen. It holds up to 1,024 shelves, and there is no search |

The rest of a name is taken from the follow-up's ID. A counter for each term would meet the names of a bucket's earlier shelf, or of a restored backup, thousands in a row.

A deleted object stays as a stub for as long as it carries anything. So deleting a cart does not cancel its expiry, which would have left the seats held for ever.

## A wave
The hard case is not many holds, but many on one block. `lab/plans/one-block-wave.json` has 102,000 fall due within two seconds, while 80 of 100 proxies
send shoppers to that block. The carts, and so the follow-ups, are on the shelves of all those regions. The sale's checkouts usually have a p99 of 194 ms.

| A shelf has under way | Checkouts' p99 | Answers of 429 | The wave takes |
|---|---|---|---|
| 128 calls of a procedure | 4,157 ms | 996 | 23.6 s |
| the same, but 4 for objects whose holder is rationing | 660 ms | 52 | 19.8 s |
| **1 to 128: halved in a round trip by answers that say "busy", and otherwise widened by a quarter** | **235 ms** | **0** | **8.8 s** |

We had expected the second to be enough, and with 20 origins it nearly was: 271 ms, against 216 for the third, and its wave was the shorter, 6.7 s against 12.2.
With 80 it swung. Whenever the holder's credits lapsed, every shelf opened its full window at once. A holder says that it is busy long before it rations, so the third never gets there.

A narrow window brought a new fault: a few calls for a dead shelf filled it. A call now loses its place after a second, and further calls on its keys share a window of 4.

An attempt's ID is dated now, and not when the call was due. The oldest operation wins a contested object, and a backlog should not beat shoppers.

`workloads/expiring-holds.json` spreads its holds over the world's events. At a quarter of its size, on 100 proxies, with a holder killed in the wave:

| | |
|---|---|
| Holds due within one minute | 278,963 of 279,026. Each was released once |
| Late by | 1 ms at p50, 115 ms at p99, 936 ms at most |
| p99 of all checkouts | 222 ms, against 213 before the wave |
| p99 of the checkouts of the sale whose holder died | 421 ms, against 199 |

Twelve real processes on one busy machine released 8,987, late by 833 ms at p99 and 1,212 at most.

## Calls that make calls
| Bound | Why not, or why |
|---|---|
| A limit on generations | It ends a recurring job, and still allows 64 to the power of that limit |
| Refuse when the shelf is loaded | A runaway then fills every shelf to its limit, and honest checkouts get 429 |
| Divide an allowance among the calls made | A recurring job that also starts some work halves itself each time, and dies after ten rounds |
| **The same, but the job's next round keeps the full allowance** | There is only one such call, and it is a second later at least. So growth is at worst linear in time |

## Checking them
In the fault simulator, a checker follows each follow-up through the logs: where it was made, moved and removed. It puts each run into the history as an operation, which must be
linearizable with the clients'. The lab cannot see logs. To search for the places of a million unseen writes would never end, so answers list the follow-ups that they made, and the lab
fetches their receipts after the play. A call that ran twice shows as a version that nobody wrote.

The simulator found [one bug](bugs/early-bugs.md), in 2 of its first 400 seeds: a pause between tries was dated by the wall clocks, and outlasted their repair by days.

## What they cost others
A procedure without a third parameter allocates what it did before: 64 objects and 3,397 bytes for a held checkout.

## Left open
- A call that is scheduled while most clocks are ahead keeps its wrong date. Nothing tells it from one that was meant for then.
- A wave on one object goes at the speed of that object. 100,000 holds on one block cannot all be released within two seconds.
- A call that waited for its time yields for as long as clients overload its object. In draw 124, on 30 proxies at `--scale 0.05`, a rush of 23 s made the latest 35 s late.
- The lab can check only calls whose receipts are still there after the play, and that a service token made.
- Endpoints' secrets are in the atlas, unencrypted.
