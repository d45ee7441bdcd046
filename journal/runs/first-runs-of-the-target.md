# The new target on rented machines: the first runs

## The questions, written before any machine was started
The simulator has costs for rounds, syncs and bytes. It has no kernel, TLS, collector, connections or stolen time, and 32 cores carry a tenth of the fleet at a third of its new load.

1. **What does one proxy of `record-sale` take on a rented machine, and can a real holder carry the whole sale?** Those machines send their packets through a tunnel with one thread,
   which was [nearly full](../a-saturated-holder.md) under ten proxies at a third of this load. So five proxies to a machine may measure the tunnel and not Fletch. A tenth of the workload already needs more than 32 cores,
   and the whole sale collapsed on them. The smallest fleet that answers is 40 proxies on machines of their own.
2. **Does `record-sale` hold on 400 real proxies,** with its 300,000 streams, and through its holder's death?
3. **Is every checkout answered on 1,000 machines of one core,** in `peak`, `hot-block` and `churn`? When it was last tried, on 400, `hot-block` [needed two](full-scale.md).
   Whether one such core, less its tunnel and its host's share, can hold the block does not take 1,000 to answer, so 50 come first, each with the load that it would have among 1,000.

## What came of them
Every run is here, and [its report](reports/first-runs) too. All had the real shop, TLS, fsync and emulated delays. *Stolen* is the share of its time that a machine's host took: of the median machine by phase, and of the worst.
The generators were late in all but the first, mostly where waits were long already. In all, the machines cost 497 core-hours.

| Run | Commit | Proxies' machines | All checkouts' p99 by phase, ms | Unanswered | Stolen | Check |
|---|---|---|---|---|---|---|
| a tenth of `record-sale`, with 30,000 watchers | d848f769 | 40 of 4 cores | 201, 252, 281, 256 | 0 | 8 to 22%; 62% | ok |
| the whole sale on a tenth of the rest, no watchers | d848f769 | the same | 206, 4,956, 6,935, 5,614 | 234,157 | 8 to 19%; 63% | ok |
| that again, after [cuts to the holder's work](../the-hot-holder.md) | c2efe947 | the same | 201, 528, 1,761, 747 | 13,894 | 11 to 16%; 62% | ok |
| **`record-sale`, 400 proxies** | 926dbf7d | 40 of 8 cores, 120 of 5 | 320, 1,884, 2,282, 3,279, 889 | 181,473, checkouts among them | 7 to 15%; 72% | **failed** for 3 watched keys; 44 million operations in order |
| `hot-block`, 50 proxies | 69dfa1f3 | one core each | 909, 1,159 | 14, no checkout | 7%; 62% | ok |
| `churn`, 50 proxies | 69dfa1f3 | the same | 1,654 | 0 | 7%; 58% | ok |
| **`peak`, 480 proxies** | 30d16290 | the same | 298, 393 | 0 | 11%; 76% | ok, after two tries that never began |
| **`hot-block`, 480** | 30d16290 | the same | 804, 1,510 | 9,370, no checkout | 9%; 79% | **failed** for one expiry |
| **`churn`, 480** | 30d16290, 5812e315 | the same | | | | **never began,** twice |

**No more than 500 machines could be had.** So 480 proxies played at `--scale 0.48`, which gives each the load that it would have among 1,000, and the whole sale.
On 1,000 simulated proxies with a core each, at 4e26e8ba and unchecked, all three had answered everything, with a p99 of 208 to 214 ms.

A proxy of `record-sale` takes 0.65 of a core, and its packets nearly as much again. A generator takes 1.6 cores for 7,800 operations a second, or for 10,000 watchers. The check took 276 s and 12 GiB on eight cores.

## What only the machines showed
1. **The holder is too slow, by a third.** A write took 83 µs of its one thread at first, and 47 after the cuts, which just carries 18,000 a second. With 200 origins in place of 40, and carts that are all cold, it took 60 to 75.
   The simulator had that thread 80% busy, and answered everything. Much of the difference seems to be waiting for memory, which it does not model.
2. **One starved machine stalls its region.** Three machines lost 35 to 45% of their time. Their proxies did not call themselves starved, and mostly kept their shelves and their clients. Their healthy neighbours refused half a million reads. See [stolen time](../stolen-time.md).
3. **A large fleet of small machines can drown in its own polls** ([bug 862](../bugs/bug-862-everybody-asks-everybody.md)). That ended the second try of `churn`.
4. **One core does not quite hold the hot block.** Its holder got 0.45 of the core, and made all checkouts but only two thirds of the holds.
5. **`Retry-After` was far too long after a hiccup.** 1,200 refused reads waited 12 s or for ever. That is [mended](../draining-a-backlog.md).

## Where the lab was wrong
**It could not begin with a sick proxy.** Among 480, two to five kept losing their links, so the cluster never settled, and then a standing connection failed. We replaced two machines, and others took their part. So the hosts may not be the whole cause: see bug 862.
`--play-unsettled` and the warm-up now go on. So does the start, without a few proxies that are never ready. We had rehearsed with no such fault, and the tries that never began cost about 180 core-hours.

**The expiry was on time.** The checker found it 84 ms before its earliest moment. Its hold had been told a time 971 ms before it was sent, which [the guarantee](../../docs/guarantees.md#clocks) allows, and 20 s had passed since that time.
The lab allowed a fixed 500 ms, and now goes by the time that was told, up to 2 s in all. It thus no longer notices a lag between the two. Why that shelf's time lagged was not traced; its region had the most long waits.
The history was not kept, so it has not been checked again, and the search for an order had stopped at that place, about half way.

**The three watched keys** were live at their end, and lacked a write, by the lab's reckoning.
- Twice the Go client gave up late on a silent stream, since its second timer began only when the first had been handled. Stopping a generator for 5 s gave 50 such cases, and none after the fix. In all 50 the application had been told `stale`.
- Once the watcher "had no stream". The lab could take a late request to a second proxy for the end of the stream that the client had just taken. A test shows that, but we have not shown that it is what happened.
