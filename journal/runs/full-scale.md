# Full scale: what held, what did not, and what limits the slowest 1%

Failover and the loss of a region are in [failover.md](../failover.md).

## 1,000 proxies
At first the waits did not hold: p99 was 8 floors with 12 or 13 proxies to 8 cores, and seconds with up to 3 proxies to 2 cores, though
CPU an operation was flat. We took that for a shortage of cores, and not of the design. With [cheaper proxies](../one-thread.md), ten to
8 cores, and before [couriers](../couriers.md) (`reports/fleet`):

| Proxies | 40 | 100 | 400 | 1,000 |
|---|---|---|---|---|
| µs an operation | 425 | 489 | 453 | 465 |
| `regional_checkout` p50 and p99, floors | 1.15, 1.38 | 1.19, 1.73 | 1.18, 1.56 | 1.28, 1.85 |
| `regional_read` p99, ms | 4.3 | 7.5 | 6.0 | 12.2 |
| `remote_checkout` p99, ms | 288 | 318 | 310 | 316 |

At 1,000 a region spans three machines, so its own hops cross the tunnels too. The read misses its 10 ms there.

## A machine of one core for each proxy
At first that did not work: with the machines' tunnels a proxy gets about a third of the core, so the large runs had two cores
([thrift.md](../thrift.md)). The finished code ran `peak` on 400 machines of one core at 1.19 and 1.65 floors, with regional reads at 7.1 ms and
0.135 of a core for the median proxy (`reports/couriers`). `hot-block` still collapses on such machines (`reports/one-thread`): its holder needs two cores.

## What limits the slowest 1%
- **Of all checkouts** (215 ms): one in twenty is remote, so the slowest 1% are the farthest fifth of those. About 186 ms of that is their
  round trip. The rest is a detour by the next region at each end, where the two commits are made. It was 242 ms before
  [couriers](../couriers.md), when we believed that only the commit at home could go.
- **Of regional checkouts** (1.47 to 1.65 floors): the protocol gives 1.23 in the simulator, and one idle machine 1.22 to 1.28. The rest is six
  hops and a sync on rented machines. It is not the collector, nor a slow replica (`one-thread.md`).
