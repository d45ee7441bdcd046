# Treating etcd and PostgreSQL as an expert would

**The problem.** A ratio against a badly used peer proves nothing. All figures here are from short single runs of
`fletch-lab compare --regions 10 --proxies 4` on a busy 32-core machine: they guided the set-up, and are not results.

**One primary per home region** seemed ruled out, because every workload has carts that buy from another region's event.
Leaving it out would have hidden Fletch's strongest rival. With peak at `--scale 0.02 --seconds 0.15`, second phase:

| ms | etcd, Frankfurt | one primary, Frankfurt | a primary per region |
|---|---|---|---|
| `regional_checkout` p50, p99 | 130, 177 | 126, 175 | 23, 121 |
| `remote_checkout` p99 | 177 | 175 | 312 |
| `regional_read` p99 | 190 | 147 | 2.7 |

Two-phase commit was not built: it would lock an event's counter for a wide-area round trip and two commits. Lending the
cart (docs/peers.md) locks it for one commit.

**A hot row must not hurt its neighbours more than it has to.** The first set-up queued writes by key in the application,
and the guess was that this was enough. With hot-block at `--scale 0.01 --seconds 0.1` it was not: etcd's
`regional_other` had a p99 of 5,905 ms, and the regional primaries' `regional_checkout` one of 7,610 ms. Checkouts kept
their carts while they waited for the block, and each attempt that was going to be refused first lent its cart, at the
cost of a commit. Now carts are queued for last, a primary lends nothing for a second after a refusal, and has 48
connections for writing in place of 32. At twice the scale those two figures are 190 and 184 ms. The block itself takes 40
writes a second on etcd and 41 on PostgreSQL, near the 45 that Halden measured.
