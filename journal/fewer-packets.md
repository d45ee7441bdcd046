# Fewer packets

## The problem
An operation cost 364 µs at the peak, and the aim was 200. At 375 operations a second a proxy batches nothing, so the cost is packets, wake-ups
and syncs. **The aim was missed.** The CPU fell by 6 to 11%, and by 14 to 26% for clients that go straight to holders. Capacity did not change.

**None of the figures in this file has a report,** and the counters were never committed. Of the variants that lost, only `b9e6544` is in a commit, so the others cannot be run again.
The gain also did not last. All in all, `c4de399` takes no less CPU at the peak than `423eff5` did ([performance](runs/reports/README.md#measured-only-on-older-code)).

## The count
Throwaway counters in the [timed simulator](timed-simulator.md) put each packet down to its last message. These are for an operation of
`fletch-lab sim --workload workloads/peak.json --no-check --seconds .15`, on 400 proxies, at `acd0bc4` and `f12a774`. The model's microseconds
are about a quarter above those of quiet machines. It charges about 71 for a packet and 86 for a sync, with the rounds that they cause.

| | Before | After | With `--direct` |
|---|---|---|---|
| Raft, between regions | 1.37 | 1.06 | 1.05 |
| Raft, with the leader's neighbour | 0.65 | 0.61 | 0.61 |
| reads and answers within a region | 1.17 | 1.17 | 0.16 |
| requests, wants and parcels within a region | 0.24 | 0.25 | 0.15 |
| all else between regions, with relays | 0.28 | 0.28 | 0.28 |
| arrows and loads | 0.15 | 0.02 | 0.03 |
| **all packets** | **3.92** | **3.45** | **2.36** |
| syncs | 0.85 | 0.61 | 0.61 |
| rounds | 5.63 | 5.01 | 3.95 |
| **µs** | **466** | **418** | **346** |
| all checkouts, p99 in ms | 214.0 | 213.2 | 213.4 |
| regional checkouts, p99 in floors | 1.48 | 1.52 | 1.52 |
| regional holds, the same | 1.51 | 1.59 | 1.59 |
| regional reads, p50 and p99 in ms | 1.0, 3.4 | 1.0, 3.4 | 0.8, 3.1 |

**Wrong guess: moving carts is dear.** An express parcel shares its request's packet, the give and the take share entries that are made anyway, and
`Taken` and the notes to buckets ride along. There are 0.36 entries an operation, for 0.35 writes. Only the arrows had packets of their own.

## What gained
**Leaders hurried for a third of the time.** A commit that was 3 ms late switched [thrift](thrift.md) off for 100 ms. Three in a hundred are that late
on healthy machines, and a shelf makes 135 a second. Now a leader hurries until that commit has come, and then for eight times its excess. A replica
that has stalled still brings the whole 100 ms. **This has a price:** the hurry was a hedge against one slow disk, so the p99 of regional writes
is up to 2 ms longer. A factor of 32 gave back half of the saving, and no wait that we could tell from noise. We chose the CPU, since the p99 of all
checkouts is made of remote ones.

**A move within a region is told only to the hub,** five times a second. It had gone on to the taker, which knew. The hub's broadcasts and the
shelves' loads now wait for another packet.

**A service can [go straight to holders](../docs/clients.md#going-straight-to-holders).** This is not the contract's traffic: each of thirty million
shoppers has a usual proxy and too few requests to learn from. So it is an option, in the lab too.
- A key's place cannot be computed, and most keys are too cold to remember. But an event's objects stay together, so a client guesses by folders,
  and stops believing one whose keys disagree, such as `cart/`. That took away 86% of the reads and answers that crossed.
  The simulator has one cache for each region. Ten generators would have ten, and learn more slowly.
- A client's request costs a holder more than one in a neighbour's batch. So a holder over half a processor is not named, and nothing is gained at capacity.

## On real processes
Two idle 32-core virtual machines with other tenants on their hosts, `peak.json --seconds .3`, every history checked. An idle machine's wake-ups are dear,
so only the ratios count. On a machine with a load average over 100 all variants queued for seconds, and we dropped those three tries.

| µs an operation | Before | After | With `--direct` |
|---|---|---|---|
| 4 regions of 10, in turn | 769, 837, 689 | 683, 683, 665 | 557, 634, 571 |
| its regional checkouts' p99, in floors | 1.54, 1.84, 1.29 | 1.30, 1.34, 1.27 | 1.25, 1.70, 1.24 |
| 3 regions of 6, all three at once | 751, 772, 818, 808, 790, 804 | 750, 721, 756, 748, 719, 749 | 711, 704, 668, 643, 673, 673 |

In the last row the p99s ranged from 36 to 221 ms with the host's stalls, in no order.

## Other workloads
Simulated, 8 regions of 5 at `--scale .1`, the last phase.

| | Before | After | With `--direct` |
|---|---|---|---|
| `hot-block`: µs; the sale's checkout p99 | 554; 203 | 506; 203 | 463; 203 |
| `baskets`: µs; all checkouts' p99, by seed | 709; 270, 268, 283, 279 | 661; 292, 264, 270, 274 | 629; 310 |
| `holder-loss`: µs; the three stalls | 515; 1089, 1520, 1045 | 465; 1172, 1551, 1028 | 406; 1092, 1310, 1051 |
| capacity (`peak`, 5 regions of 3, 90,000 a second): µs | 119 | 118 | 118 |

The new timing made two stories fail, and both showed [real bugs](bugs/early-bugs.md): a deposed holder's own requests, and feeds' reads, were not retried after a change of leader.

## What did not gain enough
Simulated on 8 regions of 10, where the chosen code takes 414 µs and a regional checkout 23.2 ms at p50. Only the first variant is in a commit.

| | µs | Why not |
|---|---|---|
| Batching the neighbour's appends within its 20 ms of slack (`b9e6544`, reverted) | 404 | Its log is then often behind at a failover, and it needs the votes of both spares |
| Holding its acknowledgements for company | 409 | Seventy lines for 1% |
| And putting off syncs for 16 ms, not 8 | 406 | The throttle on writes would take that for a slow disk |
| The spares' batches only with heartbeats | 413 | Heartbeats took their place |
| 5 ms between a shelf's entries | 394 | p50 24.6 ms |
| 10 ms between them | 362 | p50 27.6 ms, and 6 ms on the p99 of all checkouts |

- **The log with `O_DIRECT`.** Syncs are a fifth of a real profile, and the kernel's worker is two thirds of that. In a small C program on ext4 a sync of 700 bytes took 107 and
  175 µs of CPU, and 88 and 150 direct. That is 2% of the whole. Writing the file beforehand gained nothing.
- **Idle proxies** took 10 ms of CPU a second each, in about 190 context switches. The heartbeats among those set the time of a failover, and entries replace most of them at the peak.

## The rest of the way
With no read crossing, what is left is nearly all owed. In the model HTTP and the core take about 130 µs. Each of the 0.36 entries needs two appends, two
acknowledgements and a prompt sync in another region, which is 130 more. That is about 205 real microseconds before any remote operation. So 200 needs **fewer entries than writes**:
- by making writes wait for each other, which the table prices at about 12 µs for each millisecond of the median;
- or by fewer shelves that take writes. One for each region gave 343 µs against 462, but its proxy then had twice the load of the busiest today;
- or by fewer proxies. The same code takes 118 µs at 6,000 operations a second each.

At capacity the cost is computing, which this work did not touch. The p99 of regional reads there is 104 ms, because reads wait for what [couriers](couriers.md) have revealed.
Without couriers it is 22 ms, but that of all checkouts goes from 243 to 333. We left them on.
