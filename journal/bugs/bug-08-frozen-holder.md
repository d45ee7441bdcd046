# Bug 8: a holder that was frozen with its clock served a stale read

State: fixed

Found by: the review at 52a7f88

**How it showed.** A holder was checkpointed with CRIU, and its successor confirmed a write. When it was restored, cut off from its peers, it answered with the old value, in three runs of three.
Listings and "which atlas is the newest" had the same fault.

**Cause.** A read went by the holder's lease, which is timed by a monotonic clock. A machine that is paused, saved or migrated may hide the gap from that clock.

**Fix.** No answer rests on a lease. A quorum must echo a stamp that was first sent after the read arrived (`replica/confirm.go`). Only the order of stamps counts.
Appends carry stamps already. Otherwise reads share a heartbeat to the fastest quorum, with no entry and no sync. Leases stay, only to keep elections rare, and no switch brings them back.
The simulator has a new fault, `freeze`, in three seeds of ten. For 12 s after a freeze of both clocks it allows for one open bug, [a late `stale`](bug-161-late-stale-after-a-freeze.md), and for nothing else.

**Tests.** `TestAHolderThatWasFrozenWithItsClockServesNothingStale`, `TestAFrozenHolderLeavesNoKeyOutOfAListing`, `TestAFrozenLeaderOfTheAtlasDoesNotSayWhichIsNewest`, `TestAFrozenHolderTakesNoOldEchoForProof`;
`test/operators/frozen_holder.py` on real processes, which needs CRIU 4.2. Nine tests demanded reads without a round trip, and now allow one.

**Cost.** Measured on a trial of this fix, with the peak's mix, 65% of it reads:

| | Lease | Echoes | An entry for each read |
|---|---|---|---|
| Regional read on 40 simulated proxies, p50 / p99 | 1.0 / 3.2 ms | 24.4 / 72.9 | 24.0 / 73.1 |
| Remote read | 121 / 222 ms | 151 / 291 | 151 / 291 |
| All checkouts | 23.6 / 178.1 ms | 23.6 / 179.3 | 24.2 / 180.5 |
| CPU an operation | 398 µs | 492 | 639 |
| Regional read on 9 real proxies, p50 | 0.6 ms | 23 | 22 to 29 |

A read also keeps its place in a window for that round trip, so a sudden burst of reads is paced, and may get 429. Capacity and overload were not measured. No format changed.

**What lost.** `CLOCK_BOOTTIME` was in use already. To check the wall clock too would miss a virtual machine whose wall clock stops as well. An entry for each read is as safe, and dearer.
