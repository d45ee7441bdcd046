# Full scale: what held, what did not, and what limits the slowest 1%

## Failover
The first holder-loss run stalled for 2.5 to 2.8 s, though a shelf had a new leader after 1.35 s. The rest was requests that nobody
repeated: those sent just before the news, and parcels behind a lane that still counted as stalled. Repeating on the news, and a
lease of 1 s instead of 1.2, gave 1.6 to 1.9 s, at 40 proxies and at 400.

Two deaths a second apart still took up to 3.9 s in the simulator. Origins repeated *so* promptly that the next proxy had not heard
the news, and then backed off for 1.6 s. Waiting 20 ms and starting the back-off anew brought 23 of 24 such cases under 2.9 s; the
other was 3.4 s. It is not enough: churn at 400 proxies had stalls of 2.7 s in one run and 3.8 s in another, against a target of 3.
A shorter lease would cure it, but machines pause for 500 ms now and then, and each pause would become an election.

## Losing a region: not solved
With a region's ten proxies on one 8-core machine, region-loss at 400 proxies gave no wrong answer, but the sale's shelf was slow for
a minute, 0.5% of operations had no answer in 30 s, and there were 40 elections. The dead region's shelves, its shoppers and its sale
all land on the one next region. We suspect that its machine ran out of cores, and did not prove it. With ten proxies to a region
and cores to spare the longest wait is 2.4 s in the simulator and 2.8 s with real processes (`region-loss-4x10`).

Two things would help either way, and are not built: spreading a region's replicas over several near regions even where one is
slightly nearer, and rationing *repeats*, which pass admission once and then cost the holder each time.

## 1,000 proxies
CPU an operation is flat: 722 µs at 400 and 698 and 721 at 1,000. The waits did not hold on the machines that we had: p99 was 8 floors
with 12 or 13 proxies to 8 cores, and seconds with up to 3 proxies to 2 cores. We have no run at 1,000 with a machine each.

## What limits the slowest 1%
- **Of all checkouts** (252 ms): one in twenty is remote, so the slowest 1% are the farthest fifth of those. They wait one round trip,
  a commit at home before the cart leaves, and one at the event. Only the commit at home could go, and that needs partners across regions.
- **Of regional checkouts** (1.63 floors): the protocol gives 1.23 in the simulator. The rest is three or four hops and a sync on
  machines where each wake-up is slow, and those machines' pauses.
