# A full holder: checkouts first, and no waiters

On 400 real proxies, [the hot holder](the-hot-holder.md) took 60 to 75 µs of its thread for a write, and made 13,000 to 14,800 of 18,000 a second. The sale's checkouts had a p99 of 12 s.
**It now makes all 18,000, at 39 µs. The goals of a thread 60% busy and a p99 of 350 ms are still missed.**

| The sale's second phase on rented machines, with 200 origins; one run each | Writes a second | Thread busy | µs a write | Waiters | Sale's checkouts, p99 |
|---|---|---|---|---|---|
| 926dbf7d, 400 proxies | 13,000 to 14,800 | 98% | 60 to 75 | 160 to 190 | 12,230 ms |
| 937b7896, 200 proxies, with all below but the last row of each table | 18,000 | 90% | 50 | 12 | 478 ms |
| 94effdb1, the same with cheaper shelf tables and a thread of its own, on quieter hosts | 18,000 | 71% | 39 | | 389 ms |

The two later runs had a tenth of the background load and of the watchers, so not all of the gain is the code's.

## Seeing it in the simulator
A *waiter* is a request at the holder whose objects have yet to come. The simulator had shown none only because its holder was never full. With slower processors it makes 13,000 writes a second, and has 100 to 260. This takes about a minute:

```
fletch-lab sim --cores 40 --proxies 5 --workload lab/plans/full-holder.json --slowdown 1.7 --busiest 1 --no-check
```

With `--cpu-profile`, the samples tagged with the holder's name gave about 46 µs a write, spread much as on real machines. They vary twofold with what else the machine does, so we went by counts.

| Each row adds to the last; means of the third phase | Runs a second | Not on the helper | Waiters | Checkouts' p50, p99, ms | Holds a second |
|---|---|---|---|---|---|
| c2f9748c | 12,977 | 329 | 118 | 507, 2,361 | 4,620 |
| checkouts pass the whole backlog | 12,377 | 728 | 126 | 303, 1,089 | 4,316 |
| parcels grow with the queue | 12,745 | 669 | 130 | 312, 1,039 | 4,684 |
| requests wait at home for a lent cart | 13,144 | 517 | 54 | 309, 1,075 | 4,859 |
| the helper runs waiters | 13,485 | 111 | 75 | 294, 820 | 4,924 |
| visitors' expiries are left to their homes | 13,196 | 99 | 40 | 308, 1,032 | 4,901 |

The helper is the thread that runs procedures ahead. These are single runs, and differences of a few percent are chance. The p99 that is left comes from the phase's first and last seconds. The others had 440 to 680 ms in a run like the fourth.

## Who waited
We had suspected slow couriers, or carts that went home too early. Counting each waiter's cause showed otherwise. Most were **a client's copy, or a hold's expiry, whose cart was already in the holder's queue** for another request.
The cart's shelf sent them on with empty hands. By their turn the cart had gone home, so they called it across again, mostly just to show its receipt. A backlog thus made more work.
Now such a request waits at home, once, and usually ends there. A checkout may so wait for its own cart's hold, in the backlog. The real profile fits that cause, but cannot prove it.

Late parcels still make some waiters. Their calls go at the end of the helper's next plan. We did not put them back in the work queue, since they would have lost their carts and their searches for receipts.

After a failover, the stand-in also started about 1,100 of its visitors' late expiries, which their homes had under way. It now leaves those alone for 10 s, and had at most 320 requests of its own pending.
A timer whose carrier only ever goes from one swamped shelf to another can therefore be 10 s late.

## Checkouts first
A higher priority passed only 60 ms of the queue, and the windows were to do the rest. They took six seconds, and cut the checkouts' windows meanwhile.
Now requests of high priority for hot objects pass all others, seven turns in eight. Strict priority would starve holds whenever checkouts alone fill the holder.
Holds pay for it. In the first rush more of them wait out the queue's 1.5 s and are sent again: 3,067 operations had so long an attempt, against 179.

## Larger parcels
A holder in a rush tells how long its queue is. Visits wait up to a quarter of that for company, and 25 ms at most. A fixed gap of 20 ms would have cost every checkout 5 ms, also beside an idle holder.

## Less work for a visit
None of these was timed by itself. The shares are of the real profiles, and are what the changed code had cost. The gains are smaller.

| Change | Of the thread |
|---|---|
| One table for an object's uncommitted history and its dependency set: 8 lookups for about 20 | 5% |
| A run no longer has hot objects looked at again because they have waiters | part of the waiters' 19% |
| The sender's goroutine encodes a courier's messages | 0.5%; 2.5% in the simulator, whose couriers are seldom late |
| The helper digests the request; hot objects' places are noted at the run; a short queue has no index | 6% |

## Couriers at a busy holder
The real holder seemed to send only a third of its answers by courier. The simulated one kept back half, since its long rounds used up the gain of the nearest region in each batch.
Batches by gain raised the share to 60%, and took 3 ms off the steady p99. We also cut the pause after a late courier from 1 s to 50 ms. With half of all proxies stuttering, the p99 was 421 ms against 418 to 428, so that was not kept.

## Other workloads
On 40 simulated proxies, with a tenth of the load and other changes of the same day, `surge`, `gridlock`, `baskets`, `follow-the-sun` and `hot-block`, also under `pull`, had a p99 that was better or within 3 ms.

## What the next factor of two needs
The profile is flat, and nearly every line of it is the first touch of some memory, at about 0.3 µs. Only dropping a whole step helps now.

- **No forward for a visitor that returns** would save up to a tenth. We did not build it. The home may have told the bucket of the loan, and a recovery may point a bucket at the borrower, so both must rule that out first.
- **A visit as one change,** which never enters the shelf's tables, is a new format of the log.
- **350 ms** is 15 more than the simulator's p99 for this sale in Osaka. In Oregon it had 270, but the sale would have to move while it has only readers, and shared reads do not say where those are.
