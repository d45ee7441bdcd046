# Bug 2264: a version alone makes a watch live after a gap

State: fixed

Found by: a second reading of [bug 2169](bug-2169-a-watch-keeps-a-lost-write.md)'s fix, and then a story

**How it showed.** A region heard nothing for 3 s, and then only states without values. Its streams were live again at once. Had the shelf gone on from old disks meanwhile, and reached the same version with another value, they would have shown the lost one.
No real processes were seen to do that.

**Cause.** Only a stale feed's own reads asked for the value, and those are rationed. The tree sends a value once, so one lost message was enough.

**Fix.** After 1.7 s without a proof, a feed takes no proof until a value has come that was read after that gap. It asks by both ways, and ever less often.

| Eight values of 100 KiB, live again after | 20 Mbit/s | 3 | 2 |
|---|---|---|---|
| before, unchecked | 0.21 s | 0.20 s | 0.21 s |
| asking at each renewal and read | 1.19 s | 8.75 s | not in 40 s |
| asking ever less often | 1.19 s | 3.58 s | 4.01 s |

We first measured the gap from the last proof that was taken. A value that is slow on its way then makes the next gap itself.

**Test.** `TestAfterAGapOnlyAValueMakesAKeyLiveEvenOnANarrowLink`, `TestAStateThatItsShelfContradictsGoesStale`.

**Cost.** After such a gap each watched value crosses the tree again, about three times on a narrow link, and keys are live a round trip later for each hop.
