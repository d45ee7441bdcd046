# Read leases: built, measured and taken out

Since [bug 8](bugs/bug-08-frozen-holder.md), a quorum confirms each read, and the holder's lease only keeps elections rare.

## The problem
A read from another region crosses the world, even for a price book that changes once a minute. In `peak` such a read
waits 118 ms at the median, and one at home 0.7 ms. Could a region keep a copy without giving up P2, and would checkouts gain?

## What was built
Commit `d30ac22aea`, on top of `22441e0`. The next commit, `238d9f1`, reverts it.

A region's hub sees every read that leaves the region. For an object read three times a second it asks for a lease, and
renews that ahead of time. The lease runs on the hub's monotonic clock from when it *asked*, less a tenth, and ends within
the holder's own lease on its shelf. So leases are in no log, and a successor has none to honour. A write or a give first
recalls them, or waits them out. A handover stops granting, and goes on serving until they have run out.

Two policies were compared with none. **Prudent** grants only while remote reads outnumber writes and moves by 100 to 1.
**Eager** grants after any remote read. Neither knows a key's name. It took 445 lines in 22 files and four kinds of message.

## Measurements
`go run ./test/leases WORKLOAD SCALE SECONDS` at that commit plays a workload of the lab on the simulator, with 10 regions
of 4. Waits are in ms, from one seed, without the first phase. They leave out the processor's time, which was not measured.

**`peak.json 0.1 0.3`**: 15,000 operations a second, 5% of them remote.

| | None | Prudent | Eager |
|---|---|---|---|
| Reads answered from a copy | 0 | **0** | 206 |
| Remote read of a price book, p50 / p99 | 118.5 / 219.7 | 118.5 / 219.8 | 114.9 / 219.8 |
| Regional checkout, p99 | 70.3 | 70.3 | **168.8** |
| Remote checkout, p99 | 310.4 | 310.2 | 312.0 |
| Regional reprice, p99 | 70.0 | 69.6 | 287.9 |
| Messages between regions, without Raft's | 41,303 | 41,528 | 133,953 |

**A sale made for leases**: 2,000 operations a second from three continents, 80% of them reads of one price book, beside
light usual traffic. It is repriced about every 5 to 10 s (`price-watch.json 1 1`), or twice a second (`price-surge.json 1 1`).

| | Seldom: none | Prudent | Eager | Often: none | Prudent | Eager |
|---|---|---|---|---|---|---|
| Read of the prices, p50 | 131.2 | **0.7** | 0.7 | 131.2 | 22.9 | 21.8 |
| The same, p99 | 162.0 | 139.1 | 155.3 | 162.0 | 161.6 | 161.6 |
| The sale's checkout, p99 | 203.4 | 203.4 | 203.5 | 203.5 | 203.4 | 203.6 |
| Regional checkout, p99 | 70.0 | 70.2 | 160.7 | 70.2 | 70.2 | 158.9 |
| Longest reprice | 179.8 | 338.5 | 338.4 | 181.9 | 338.8 | 338.2 |
| Messages between regions | 306,589 | 165,577 | 192,303 | 152,795 | 128,291 | 137,054 |

**Faults** in such a sale, one of each: the longest checkout of the sale, and its longest read.

| | None | Prudent | Eager |
|---|---|---|---|
| The holder is killed (`kill.json`) | 1,524 / 1,466 | 1,524 / 1,220 | 1,527 / 1,218 |
| It hands over (`handover.json`) | 1,022 / 275 | 709 / 272 | 683 / 272 |
| A hub with a lease is cut off (`hub-cut.json`) | 1,376 / 1,497 | 1,371 / 1,135 | 1,375 / 1,000 |

## Was it right?
`fletch-lab sim` gave each seed one of the three policies. Of seeds 1 to 1,774, 1,772 passed, and none gave a wrong answer.
Seed 247 drained a backlog under `pull` too slowly, with no lease ever granted. Seed 574 drowned in repeated errands, with
leases switched off too. Both pass at `c8ddd14`, though a seed does not replay the same events on another commit.

On 4 regions of 3 the checker found a cycle when a hub kept its copy after a recall (seed 2), when leases outlasted the
shelf's (seed 20), and when a hub accepted a lease that its recall had overtaken (seed 158). A handover that does not wait
for leases went unnoticed in 176 seeds, so that rule is only reasoned.

## What we learned
- A lease that is safe across a failover lasts under 0.9 s, so it pays only for an object that *one region* reads several
  times a second. In `peak` remote reads are spread over far too many objects. The other workloads were not played: their
  hot objects are seat blocks, which are written all the time.
- Checkouts cannot gain. One that reads the price book runs on the shelf that has it, and a copy at a hub is of no use there.
- They can lose. Under the eager policy a stray read from abroad makes the next local write wait for a recall across an ocean.
- Even in the best case the p99 of reads hardly moves, because every write empties the caches for over half a second.
- Failover was expected to be the price, and was not. The price is a new rule inside `replica`: a leader's own vote is part
  of its lease, so one that has stepped down must neither vote nor stand while leases that it granted run.

Longer leases would serve rarer reads, but would have to be in the log, and a successor or a write would wait them out
whenever a hub is silent. That was not built: a stall of some seconds is all that a failover is allowed.

The holder's own lease has since been [shortened](failover.md), and is trusted for 0.54 s, which would make these shorter still.

## The choice
No read leases. The prudent policy does no harm and makes one kind of read very fast, but it answered no read of `peak`,
did nothing for checkouts, and adds a second kind of current state to reason about. An application that shows prices
to a crowd can cache them itself, since the checkout reads the real ones. If such reads must be linearizable, start from
that commit.
