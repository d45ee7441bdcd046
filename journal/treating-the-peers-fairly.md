# Treating etcd and PostgreSQL as an expert would

**The problem.** A ratio against a badly used peer proves nothing. All figures here are from short single runs of
`fletch-lab compare --regions 10 --proxies 4` on a busy 32-core machine: they guided the set-up, and are not results. None has a report.

**The first set-up was unfair, and its ratios are withdrawn.** It is described first, and [the second attempt](#the-second-attempt) says what was wrong.

## The first attempt
**One primary per home region** seemed ruled out, because every workload has carts that buy from another region's event.
Leaving it out would have hidden Fletch's strongest rival. With peak at `--scale 0.02 --seconds 0.15`, second phase:

| ms | etcd, Frankfurt | one primary, Frankfurt | a primary per region |
|---|---|---|---|
| `regional_checkout` p50, p99 | 130, 177 | 126, 175 | 23, 121 |
| `remote_checkout` p99 | 177 | 175 | 312 |
| `regional_read` p99 | 190 | 147 | 2.7 |

Two-phase commit was not built: it would lock an event's counter for a wide-area round trip and two commits. Lending the
cart (lab/peers.md) locks it for one commit.

**A hot row must not hurt its neighbours more than it has to.** The first set-up queued writes by key in the application,
and the guess was that this was enough. With hot-block at `--scale 0.01 --seconds 0.1` it was not: etcd's
`regional_other` had a p99 of 5,905 ms, and the regional primaries' `regional_checkout` one of 7,610 ms. Checkouts kept
their carts while they waited for the block, and each attempt that was going to be refused first lent its cart, at the
cost of a commit. Now carts are queued for last, a primary lends nothing for a second after a refusal, and has 48
connections for writing in place of 32. At twice the scale those two figures are 190 and 184 ms. The block itself takes 40
writes a second on etcd and 41 on PostgreSQL, near the 45 that Halden measured.

## The second attempt
We took those 41 writes a second for a law of PostgreSQL, because Halden had measured the same. It is only what `synchronous_commit` does: a transaction
keeps its row locks until the standby answers. Every checkout of an event writes its counter, so any popular event made a queue, and we
published the queue as a win: 143 times, in the p99 of regional checkouts. We had also led with that figure, where Halden asks about *all* checkouts.

A review showed the cure. Commit asynchronously, which frees the rows, and answer after a later synchronous commit. In one run of `peak` at 10 × 4:

| | Fletch | one primary | a primary per region |
|---|---|---|---|
| all checkouts, p99 ms | 174 | **169** | |
| regional checkouts, p99 ms | 69 | | 70 |
| regional checkouts, p50 ms | **21** | 138 | |
| CPU, Fletch's being 1 | 1 | **0.58** | |

So we asked of each remaining weakness whether it was the peer's or ours.

| Weakness | Now |
|---|---|
| A synchronous commit for each write | The writes of one millisecond share one. Reads wait for it only if their row was written meanwhile |
| etcd took one write to a key for each round trip, and one request for each operation. We had called merging them "a holder's job" | The application merges them. It keeps versions in the values, since etcd's count transactions |
| PostgreSQL's writes to one row each waited for the application to hear of the last | Those that wait for one event share a pipeline and a transaction |
| A hot block beyond a peer's means made it collapse: in a rehearsal etcd fell to 160 writes a second, and the regional primaries to 106. Refused writes had lent their carts first, and a repricing failed etcd's whole batch | Writes are refused before they cost anything, and a batch keeps its price books too. etcd then carried all 4,000, at a smaller `--scale` |
| A primary per region could not play `baskets` | It lends any rows, and not only carts. All writes take their rows in one order, so none deadlocks: the cart, and then events by popularity. Our first order, by region, lent the events of sales, and stalled for over a minute |
| A remote checkout's answer waited until its cart was stored again | That happens meanwhile. A read of the cart waits for it |
| No TLS, which favoured the peers | TLS wherever Fletch has it |

**The application server's CPU is left out,** and every table says so. It runs inside the load generator, and speaks no HTTP, so counting it would mean
writing a web service that is as well tuned as Fletch's. A slow one would flatter Fletch again. Leaving it out errs against us.

Rehearsals, which are not results: one run each of the last phase, at `--scale 0.03 --seconds 0.15`, on 32 processors with a load average of 50 to 110. Every history passed the checker.

| All checkouts, p99 ms | etcd | one primary | a primary per region |
|---|---|---|---|
| `baskets` | 268 | 175 | 380 |
| `hot-block` | 2,348 | 179 | 268 |
| `global-on-sale` | endless: 3,800 of its 6,000 writes a second | 281 | 11,211: 2,800 a second |

A single primary is the rival to beat. Every operation crosses the world once, whatever rows it joins, so `baskets` costs it no more than `peak`. Fletch has 308 there in the timed simulator.

**A second wrong guess:** even after the review we believed that PostgreSQL could not carry the hot block. With a round trip to the application for each write it took 1,059
a second in a rehearsal on a crowded machine (`--scale 0.03 --seconds 0.15`). With pipelines it took all 4,024, and the p99 of all checkouts was 179 ms. That is
better than Fletch has in the timed simulator. Not done: a stored procedure that sells to many carts in one call.

What Fletch can do about the 5 ms that it lost by is in [far-voter.md](far-voter.md).
