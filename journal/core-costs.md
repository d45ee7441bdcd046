# What an operation costs the core

**The problem.** Capacity allows 125 µs an operation for everything, and we used 300 (`capacity.md`). A hot holder must run 12,000 writes
a second on one thread (`overload.md`). The aim here was to halve the core's CPU and its garbage. **Garbage fell by 44%, and CPU by about
a fifth.** With huge pages, which the search turned up, the CPU fell by 42% in all.

## The measure
`go test ./test/costs -bench . -benchtime 1x` plays the workload files at scale 0.1 on 15 real cores in one thread, with the wire format and
simulated time. All replicas, the collector and the shoppers (3%) count; sockets, disks, HTTP and checkpoints do not. Counts and waits repeat
exactly. Microseconds moved by a quarter from minute to minute on a crowded machine, so builds were only compared side by side.

The first lesson: the whole core was 52 of the 300 µs, and its profile is flat. A real proxy's agreed: its loop had 36% of the process.

| An operation, before → after | Capacity | Hot block | Sale | Ordinary |
|---|---|---|---|---|
| CPU in µs, small pages, before | 63, 53, 60 | 152, 144 | 119 | 82 |
| with huge pages, before | 49, 41, 38 | 108, 117 | 79 | 71 |
| with huge pages, after | 36, 34, 31 | 96, 98 | 70 | 59 |
| garbage in kB | 10.3 → 5.8 | 31.4 → 21.1 | 22.3 → 13.6 | 14.5 → 9.4 |
| bytes between proxies | 1,087 → 716 | 3,338 → 2,959 | 1,590 → 1,307 | 1,113 → 732 |
| messages | 1.66 → 1.66 | 5.20 → 4.38 | 4.89 → 4.03 | 3.25 → 3.08 |
| packets | 0.37 → 0.37 | 2.32 → 2.03 | 3.85 → 3.14 | 2.83 → 2.72 |
| syncs | 0.057 → 0.051 | 0.35 → 0.34 | 0.70 → 0.56 | 0.53 → 0.50 |
| a write's mean wait in ms | 61.1 → 61.2 | 135.3 → 134.0 | 90.8 → 90.2 | 55.2 → 55.2 |

The hot holder's rounds took 49 and 42 µs for each operation of the run on small pages, and now 33 and 31. About 70% of those are its writes.
The benchmark itself does not ask for huge pages; a throwaway file did, as `internal/lean` does for a proxy.

## What gained
Figures are for Capacity unless they say otherwise.

- **Huge pages: 68 → 44 µs.** A third of the time was in looking up map keys, most of it on the first load of each. We took that for cache
  misses, but so long a wait suggested the page tables of a virtual machine.
- **Room is reused: 10.3 → 7.8 kB, 49 → 45 µs.** A `shelf.Change` has some 250 bytes, and every entry's list of them grew from nothing on the
  leader and was made anew on each follower. In the same step, arrows lost their keys for digests, and Raft's copy of an entry became the only one.
- **Objects change in place: 7.1 kB, 45 → 43 µs.** Each write and each receipt had copied its object, in six states. The price is a rule to
  remember: whoever needs an object as it was must copy it. Two places did, and one of them would have shown an uncommitted write; it has a
  story and a breakage now. The digest of 300 simulated runs was the same before and after these steps.
- **A write leaves out the ends that stay the same: 1,087 → 714 bytes between proxies.** The core's CPU is unchanged (40.4 and 40.3 µs),
  as followers now read the old value; the gain is the links' and the disks'. A small change to a large value makes a small entry.
- **Procedures: a hold 10.2 → 8.0 µs and 3.6 → 2.0 kB, a checkout 14.8 → 12.7 µs and 5.7 → 3.3 kB** (`examples/shop`, general admission, best
  of seven). The encoder's loop over a dict allocated four times, common names collided in the decoder's table, and dict literals now come from the pool.
- **Followers decode in one place: 6.3 → 5.8 kB.** The time changed by less than the noise. Recovery shares the code.
- **No heartbeat where entries flow: 2.83 → 2.77 packets** (Ordinary). It is left out only for a replica that has granted a lease on a
  message of the last 100 ms. That replica is near, so the lease outlasts the next heartbeat's round trip.
- **No question to the hub about an object that answered from abroad in the last 50 ms: 5.16 → 4.40 messages** (Hot block). Every
  operation of a sale had gone to the hub and back, to learn what its origin knew better.
- **A take waits up to 20 ms for company: 3.63 → 3.14 packets, 0.69 → 0.56 syncs** (Sale). A cart that came home had an entry of its own,
  which nobody waited for. Whatever needs the object still hurries it, and the mean waits did not rise.

## What did not
- **Receipts without pointers** (`115c52a`, reverted). In a long run there are ten for each object, so we expected most of the marking to go.
  After 20 s at scale 0.03 the time outside rounds fell from 6.4 to 5.3 µs, and that inside rose from 32.5 to 34.1: outcomes are copied as the list grows.
- **Touching an entry's objects in one tight loop first**, to overlap the misses: under 1%.
- **Letting turns and bulletins ride with other messages:** 2.717 → 2.697 packets (Ordinary), for staler arrows.
- **No metering of literal keys** (unsafe, to see the most that a cleverer scheme could gain): 2 to 6% of a call on general admission.
  **Keeping the last read-only value decoded:** 4 to 14% of a checkout, and only while one object is hot.
- **The suspects that were not:** `math.Exp`, `Wall`, fingerprints, the sorted walks of a tick, `wire.Decode`'s first pass and the API's parsing
  were each about 1% or less at capacity. Asking idle groups for work is 4% at ordinary load, and was left.

## Not tried
- **Followers that only keep the log.** Applying is a fifth of the core, and their states are most of the heap. But a checkpoint would have to
  replay the log anyway, and a failover would first replay up to 30 MB.
- **Leaving a cart's older receipts behind.** They travel with it, so in a long run the bytes grow: at scale 0.03, 1,376 an operation over 8 s and
  1,687 over 20 s, before writes were abridged. But then every shelf has an archive, with the costs in `receipts.md`.
