# A load generator that is cheap, on time, and does not flatter

**The problem.** Waits run from when an operation was due, so the generator's lateness is charged to Fletch, against a
target of 10 ms for a regional read. On one machine it also competes with 40 proxies for cores, and the overload workload
asks it for 65,000 operations a second.

**How it was measured.** peak.json's mix for 12 s, against the real API in another process, on a backend that answers
reads at once and writes after 100 ms (about 2,300 in flight at 65,000 a second). The machine had 32 cores and was busy
with other work (load average 18 to 38), so the tails are noisy and each row is one run. Lateness is from due to sent.

| Rate | Variant | Late p50 | Late p99 | CPU an operation |
|---|---|---|---|---|
| 3,000 | `time.Sleep` | 0.46 ms | 3.3 ms | 136 µs |
| 3,000 | timerfd | 0.08 ms | 1.1 ms | 179 µs |
| 65,000 | timerfd, 32 threads, GOGC 1000 | 0.46 ms | 5.8 ms | 96 µs |
| 65,000 | 8 threads, GOGC 1000 | 0.17 ms | 2.6 ms | 59 µs |
| 65,000 | 6 threads, GOGC 1000 | 0.15 ms | 2.4 ms | 51 µs |
| 65,000 | 4 threads, GOGC 1000 | 5.3 ms | 770 ms | 53 µs |
| 65,000 | 8 threads, GOGC 200 | 0.17 ms | 5.4 ms | 56 µs |
| 65,000 | 8 threads, no collection | 0.22 ms | 35 ms | 59 µs |
| 15,000 | 1 thread, GOGC 200 | 0.13 ms | 4.5 ms | 55 µs |

**Wrong guesses.** We expected JSON to be the cost. It was 10% of the profile, and Go's scheduler, waking and parking 32
threads, was 40%. We expected no collection at all to give the best tail, and it gave a far worse one, probably because
every allocation then touches a new page.

**Chosen.** A timerfd read through the network poller; 4 threads and one more for each 8,000 operations a second; GOGC 200
over a 256 MiB ballast. `encoding/json` stays: the
recorder should be the most trustworthy part.

**Overload broke it.** Against the real cluster, overload.json at `--scale 0.1`, on the same busy machine (load average 30
to 80, so again single noisy runs), the generator fell 25 s behind and ran out of files. Each step below is what a profile
showed next. The figure is the p99 of regional reads during the sale, nearly all of it spent inside the generator.

| Change | Regional reads' p99 |
|---|---|
| as above | 24 s |
| attempts wait for a connection without a goroutine or a ticking timer; retries after 429 yield to first attempts | 11 s |
| no channel or lock that every operation takes (it had used 1.2 cores, and queued for the workers' one channel) | 405 ms (a sale of 8 s) |
| only the pacing goroutine deals with the shoppers | 212 ms (the same) |

A new goroutine for each operation then showed in the profile as stack growth under the runtime's lock. Workers behind 64
channels were late by 6 and 232 ms at p99 against the fake, in two runs alternating with 206 and 2,640 ms without them. A
run at load average 83 still left the generator 0.8 cores and 14 s behind, so proxies that share its machine now run at a
lower priority. The one run after that, at load average 40, had regional reads at 643 ms: overload had yet to be
measured on a quiet machine, which [overload.md](overload.md) did later.
A report warns of every phase in which the generator was late or held attempts back. Stranded shelves later broke it
again: see [stuck-operations.md](stuck-operations.md).

**Handshakes broke it too.** In two large runs over TLS a generator fell 2 s behind and used up its connections
([reports/fleet](runs/reports/fleet/README.md)). Every attempt that found no idle connection made one. We suspected a loop: handshakes
take the cores, answers go unread, no connection is freed, and the next attempt dials too. To see, the driver played peak.json's
mix at 15,000 a second for 8 s on two cores, against 40 TLS ports of a fake that answers reads at once and writes after 40 ms.
Undisturbed, it made no connection, and the p99 of reads was 2.8 ms. Then, 2 s in, we either froze the generator or had half of the ports
keep all writes for 1.5 s, as in a failover. Each figure is one run, at a raised priority on a busy machine.

| Dials at once to a proxy | Standing connections to each | Frozen 100 ms: dials | Reads' p99, ms | Frozen 300 ms: dials, p99 | Writes kept: dials | Reads' p99, ms |
|---|---|---|---|---|---|---|
| any number, as it was | 26 | 14,050; 14,414; 14,154 | 4,192; 8,031; 5,046 | 15,609, 7,050 | 16,531; 16,368 | 7,426; 6,398 |
| any number, resuming sessions | 26 | 14,094 | 4,571 | | | |
| 16 | 26 | 5,709; 6,081 | 1,127; 1,227 | | | |
| 4 | 26 | 405; 1,414; 327 | 134; 337; 112 | 969, 339 | 2,780; 3,613 | 761; 424 |
| 2 | 26 | 354; 452; 267 | 201; 181; 137 | 740, 337 | 2,548; 2,479 | 589; 618 |
| 1 | 26 | 74; 85; 73 | 92; 114; 80 | 307, 360 | 2,350; 2,179 | 477; 610 |
| any number, as it was | 101 | 0 | 126 | 11,075, 3,387 | 15,305 | 4,651 |
| **2** | **101** | 0; 0; 0 | 93; 87; 127 | 80, 387 | 2,272; 2,316 | 191; 192 |

So the loop is real: a tenth of a second sets it off, and it runs until every connection that the generator may have is open, with the
same warnings as in the large runs. Those recorded no dials, so that it was their cause is an inference, and what set it off there is unknown.
We had expected cheaper handshakes to help, since the proxies of one machine displaced each other's TLS sessions. They did not. More standing
connections alone only raise the threshold.

An attempt now takes whichever comes first, a freed connection or one of two turns to dial. One turn did best on loopback, but across a
network a handshake takes two round trips, and a proxy that stalls needs new connections as fast as writes arrive. The turns are for each proxy,
and sales have their own, so that neither a paused proxy nor a stuck sale holds up anyone else. The wait for a turn is part of the operation's.

**Decided without measuring.**
- A sample of 24 bytes for every operation, in place of histograms. Percentiles, the worst 10 s and stalls are then exact,
  and merging machines is concatenation.
- An operation has a timer but no goroutine between attempts, since an overload leaves hundreds of thousands waiting.
- Rates count answers when they arrive, and waits count where they were due. Otherwise a backlog that is cleared in the
  next phase would count as throughput under overload.
- `run` is `node` with one station, behind the same calls over a pipe. The path that costs hundreds of machines to try is
  thus the one that every run uses.
- Redundancy is not taken on the cluster's word, which for some seconds after a kill still calls the victim healthy.
