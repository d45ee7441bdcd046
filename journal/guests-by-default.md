# Guests by default, and what they replace
**From cluster version 4, a call from abroad goes to any shelf in a rush as [a guest](guest-calls.md).** Speculation, the queues of visits and prefetching are gone.

## The problem
A holder had two ways to be fast. One moved carts in shared parcels, guessed the order of their calls for a helper, and prefetched what it would forget again.
The other left the carts at home, and was off. On rented machines only the second carried a doubled sale, and the first touched the work queue, the timers and the waiters.

## When to invite
`short-record-sale` in the timed simulator: 18,000 writes a second from 200 proxies, at `--slowdown 0.8`. One run of each, without speculation, in the sale's fourth second.

| | The holder's cores | All cores | p50 and p99, ms |
|---|---|---|---|
| Visits, with their queues and hubs | 0.95 | 21.2 | 175; 313 |
| Visits, each with its own parcel | 1.08 | 29.6 | 180; 325 |
| Guests | 0.79 | 25.9 | 157; 295 |
| Guests, and no queues of visits | 0.80 | 25.9 | 157; 295 |

- **Beside guests the queues do nothing.** 99% of the holder's calls are guests, and none was declined. The rest have their carts on its own shelf.
- **From abroad a guest beats a lone visit in every column.** Both commit twice at home and once at the holder. So there is no load to wait for, and the first rule,
  which waited for 6,000 operations a second, was wrong: in the sale's first second 13,000 carts came, and 1,000 guests. A rush of readers now invites them before the sale opens.
- **Within a region it does not.** An express parcel leaves before its commit, and a party after. So neighbours still wait until the shelf is swamped.
- **What is lost** is the fifth of the cluster's time that hubs saved, by sharing a commit among 8 carts. A party of 200 proxies has 1.2 guests.
  That is time of nearly idle proxies, each at 0.13 cores. To win it back carts would have to move to the hub again, and one hub's death would stop its region's sale.
- A lane whose last party was small could wait 2 ms for the next, and not 10. That gained 3 ms of the p99, and cost the cluster 9% more time, so it was dropped.

## The gaps that were left
| Gap | Now |
|---|---|
| A call that finds its block with `ctx.need` | It goes with the keys that its run at home has found, and is declined unless it finds just those |
| No guests from 70% of any replica's memory, which a sale's own receipts can reach | A guest adds at most 4 KiB, which is admitted up to 85% |
| The storefront and the tutorial | Their holds, expiries and lapses are guests. Their checkouts need no hot object |
| A call whose first key is hot or absent, as the storefront's `mark` and `join` | Still visits. Its receipt belongs on the host, or there is nothing to pin |
| Transactions | Still visit |

## The bytes
The same simulation, counted by message.

| The holder sends, for a call | Visits | Guests | Compressed |
|---|---|---|---|
| Entries, to four followers | 3,400 | 2,100 | 590 |
| Answers and replies, by couriers | 980 | 550 | 180 |

It receives about 440 bytes. A reply is the cart's new value, the outcome and the timer, and must reach five disks and the home, so its fields could lose a fifth at most.
But the replies of one entry are much alike. S2 leaves 28% of an entry and 32% of a courier's batch, at 1.3 ns a byte on a busy machine. Its better mode leaves 27%, in 2.5 times as long.

| Where to compress | |
|---|---|
| **On the link** ([squeeze.go](../internal/shell/transport/squeeze.go)) | Chosen. It is done for each follower, about 3 µs a call, but off the core's thread. Nothing that is stored changes |
| In the entry | Once, and the disks gain too. But on the one thread that is full, and no search of a disk for an erased value would mean anything |
| Only while a link has a backlog | A socket shows that only once the kernel's buffers are full, and so after the harm |

Messages under 4 KiB are left alone, and so is the atlas's log. A packet's size can still tell whether a writer's text matches another's in the same entry, to somebody who also watches the links.
In a sale dozens of calls blur that. We did not try it, and [the manual](../docs/security.md) names the risk.

## On real processes
`fletch-lab holder` on a quiet machine of 32 cores, three runs of each in turn, with new seeds. All twelve histories were right. The first four rows are the last three steps of a steady 18,000 writes a second.

| | cc0da9d5, without guests | 30c132fb |
|---|---|---|
| The holder's thread | 78 to 98%; 76 to 91%; 74 to 75% | 56 to 60%; 56 to 57%; 50 to 51% |
| Its process, µs a write | 96 to 127 | 63 to 73 |
| All proxies, µs an operation | 562 to 747 | 484 to 525 |
| Bytes between regions, an operation | 6,400 to 7,700 | 1,530 to 1,630 |
| The most writes a second, with a holder that invites nobody | 22,228; 22,516; 20,881 | **13,906; 16,161; 15,887** |

An ordinary day has no rush, and so no guests. Six simulated seconds at 100,000 operations a second on 48 proxies gave the same figures with and without them.

## What was deleted
| | Why it was there |
|---|---|
| Speculation: the plan, the helper, the work queue's line, and the early check of the time | Ran visitors' procedures on a second thread |
| The queues of visits, and their way by the hub | Shared parcels |
| Prefetching | Hid the cache misses of ten thousand carts a second |
| A swamped shelf's patience with visitors' timers, its shortcuts in answers and queues, and the wait of a copy for a lent cart | The same carts |

[Batches for a holder's own calls](batches.md) were the other choice for speculation's place, at 170 lines. They need eight such calls in a round, and a holder among 200 proxies has 150 a second.

**The price** is paid by sales that cannot have guests: transactions, calls that name the hot object first, and any sale before `raise-version 4`.
Their procedures run on the core's thread, and each visit has its own parcel. That costs them three tenths of their capacity, as the last row below shows.
[Over half of that has since been won back](calls-that-are-no-guests.md).

Early rejections stay. They answer 100,000 calls a second, which is more than twice what a holder can.

## What stands in the way
A guest's pin commits before its party leaves, which took about 35 ms on rented machines. A visit's give does the same.
To send it earlier, a home's new leader would have to fence a host on another continent before it served, as it does its neighbours for express parcels.

## Seeds
2,830 fresh seeds with a sale of guests ran on these changes as they grew, and one failed, with no wrong answer: `fletch-lab sim --seed 921227496611 --guests on`, at 0ca1205e.
A listing was unfinished when the time after the faults ran out. It was still advancing, by four keys a page and about a page a second, over the sale's hundreds of keys, and several proxies refused it.
[The cause](runs/the-long-checks.md#what-failed-and-why) was the simulator's client.
