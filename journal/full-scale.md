# Full scale: what held, what did not, and what limits the slowest 1%

Failover and the loss of a region are in [failover.md](failover.md).

## 1,000 proxies
CPU an operation is flat: 722 µs at 400 and 698 and 721 at 1,000. The waits did not hold on the machines that we had: p99 was 8 floors
with 12 or 13 proxies to 8 cores, and seconds with up to 3 proxies to 2 cores. We have no run at 1,000 with a machine each.

## What limits the slowest 1%
- **Of all checkouts** (252 ms): one in twenty is remote, so the slowest 1% are the farthest fifth of those. They wait one round trip,
  a commit at home before the cart leaves, and one at the event. Only the commit at home could go, and that needs partners across regions.
- **Of regional checkouts** (1.63 floors): the protocol gives 1.23 in the simulator. The rest is three or four hops and a sync on
  machines where each wake-up is slow, and those machines' pauses.
