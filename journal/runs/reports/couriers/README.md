The code with [couriers](../../../couriers.md). Every run had fsync and tokens on, and its whole history checked. Delays are
Fletch's own emulation. The large runs were made once each, over TLS, split over rented virtual machines with `fletch-lab node`. Those
machines' traffic goes through tunnels that use their own cores.

| Runs | Commit | Proxies' machines | Load |
|---|---|---|---|
| `peak-400` | `5a01a24` | 400 of one core | from ten machines of 6 cores |
| `*-400-shared` | `014f388` | 40 of 8 cores, a region to each | the same |
| `*-40-*`, `peak-15-capacity-*` | `5a01a24` or `413de01` | one of 32 Xeon processors | from the same machine, without TLS |

In the first phase of `peak-400`, a ramp of 15 s on a cluster that had just started, the generators were up to 47 ms late, and the
waits were worse than at the peak.

The Xeon machine was slow that hour: `peak` at `5a01a24` cost 751 and 788 µs an operation, and 564 when it was first compared with the peers. Simulations ran on some
of its processors beside `peak-40-2`, `holder-loss-40-2` and `churn-40-before-2`. `churn-40-before-1` missed its 3 s with one hold, and led to
`413de01` ([bugs](../../../bugs/early-bugs.md)). A `region-loss` that had just begun was stopped for that fix, and has no report.

The `old-and-new` files have two commits in turn on one machine of 32 EPYC processors, three times each. `stolen_cpu_s` is how long its
processors waited for their host's, which spoilt most runs of `capacity`. In `first`, reads still waited for every pouch; `knots` is after that was mended.
