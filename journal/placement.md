# The default placement, and the default routes

Both sides of both choices are in the product (`--placement`, `--routes`), so they can be run on any commit. The figures are from
10 regions of 4 on real machines at `92d56d3`, one run each unless a range is given (`reports/machines/*-40*`).
All are from before [couriers](couriers.md), which shorten remote checkouts under the defaults alone.

## `adaptive` against `pull`
| Workload | Figure | `adaptive` | `pull` |
|---|---|---|---|
| peak | `regional_checkout` p99 | 1.3 to 1.7 floors | 80 floors |
| peak | `remote_checkout` p99 | 314 to 320 ms | 4,054 ms |
| peak | CPU an operation | 643 to 770 µs | 860 µs |
| hot-block | share answered | all | 78% |
| holder-loss, region-loss | share answered | all | 97%, 96% (shortened) |
| gridlock | checkouts | p99 263 ms at 2,000 a second | longest 634 ms at 20 a second |

`pull` was then improved (`pull.md`), and both played all the workloads at `d193214`: `adaptive` three times on one machine
(`reports/three-runs`, the worst is given), and `pull` once on three (`reports/fleet`).

| Workload | Figure | `adaptive` | `pull` |
|---|---|---|---|
| peak | `regional_checkout` p99 | 1.28 floors | 16.1 floors |
| hot-block | `sale_checkout` p99 | 231 ms | 2,436 ms |
| follow-the-sun | the same, in the third and fifth phases | 29, 28 ms | 2,522, 959 ms |
| gridlock | checkouts at 2,000 a second | p99 261 ms | collapses; at 20 a second the longest is 568 ms |
| overload | share answered during the sale | 82% | 40% |
| holder-loss, churn, region-loss | longest stall | 1.9, 1.9, 2.5 s | 5.8, 8.6, 10.7 s |
| rough-day | the same; all answered | 17.7 s | 21.6 s |
| peak | CPU an operation, on different machines | 443 to 505 µs | 443 µs |

`adaptive` is the default. What surprised us is that `pull` loses on plain `peak` too, with no sale at all: one operation in twenty
comes from abroad, and takes the event away from the nineteen.

### When an object migrates
- **Groups move, not objects.** Objects that are used with each other are judged by their summed demand and leave in one parcel.
- **By the root of summed squared waits**, since the mean would let a continent wait long for the sake of a majority's few
  milliseconds. A group moves only for a gain of 30%, and at most every 1.5 s, so split demand moves nothing.
- **A light object follows** four operations in a row from one other region, with no use at home between. One visit moves nothing.

In follow-the-sun the sale's checkouts have a p99 of 27 and 28 ms from 5 s after demand moves, and 359 and 423 ms in those 5 s.

## Shortcuts against the tree
| Workload | Figure | shortcuts | along the tree |
|---|---|---|---|
| peak | `remote_checkout` p99 | 314 to 320 ms | 492 ms |
| peak | all checkouts' p99 | 201 ms | 326 ms |
| peak | `remote_read` p99 | 222 ms | 368 ms |
| peak | wide-area bytes an operation | 794 | 832 |
| hot-block, first phase | `sale_checkout` p99 | 241 ms | 434 ms |
| follow-the-sun, third phase | `sale_checkout` p99 | 27 ms | 109 ms |
| gridlock | `remote_checkout` p99 | 263 ms | 305 ms |

(The second phases of both hot-block runs had a stalled generator, so we compare the first.)

We expected the tree to pay for its stretch with batching, and it saved nothing: links already batch at the relay in the holder's
region. Shortcuts are the default. The tree remains the directory: arrows turn along it, a region's reads of a far object merge at
its hub, and under `pull` wants merge and queue along it.

## Express against ordinary parcels
With `--no-express`, peak's `regional_checkout` p99 is 2.48 floors against 1.33 on the same machines, and `remote_checkout` 381 ms
against 314. In the simulator, where machines have no noise, 3 regions of 10 give 1.23 floors with express. So the protocol is near
the goal of 1.2, and what remains on real machines is their hops, syncs and stalls.
