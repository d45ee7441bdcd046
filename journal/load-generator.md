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
over a 256 MiB ballast. Plan on one core for 15,000 operations a second at the very most. `encoding/json` stays: the
recorder should be the most trustworthy part.

**Decided without measuring.**
- A sample of 24 bytes for every operation, in place of histograms. Percentiles, the worst 10 s and stalls are then exact,
  and merging machines is concatenation.
- An operation has a timer but no goroutine between attempts, since an overload leaves hundreds of thousands waiting.
- Rates count answers when they arrive, and waits count where they were due. Otherwise a backlog that is cleared in the
  next phase would count as throughput under overload.
- `run` is `node` with one station, behind the same calls over a pipe. The path that costs hundreds of machines to try is
  thus the one that every run uses.
- Redundancy is not taken on the cluster's word, which for some seconds after a kill still calls the victim healthy.
