# Bug 67: a cut-off majority that was frozen serves after its recovery

State: fixed

Found by: the review at 52a7f88

**How it showed.** In simulation: three voters were cut off, their leader was frozen, and the shelf was recovered. The leader thawed during the cut, read an old value, and confirmed a write.

**Cause.** A holder that misses a voter serves on a [permit](../fencing-a-recovery.md) of 10 s, which a recovery waits out. On a frozen clock it had not run out.

**The first fix.**
- A leader holds its monotonic clock against the wall clock of each voter, its own too (`replica/steady.go`). If one jumps by over 0.5 s, either way, the permit is void.
  Reads and commits under way are answered only after a new one. Many short freezes add up, and are noticed too.
- A permit ends with its term, since a follower watches no clocks.
- Whoever grants a permit first has its own quorum confirm it. A frozen neighbour could otherwise pass on time that was long over.

So one clock that has run is enough, among the holder and the voters whose answers it waits for. Containers that are restored together are safe, since their wall clocks are their hosts'.

**What that left.** Those machines are all frozen for the same span, wall clocks included, and thaw while still cut off. We wrote that nothing which they can see tells the thaw from the moment before the freeze, and that no fix was left.
That was wrong: they see the request, and it comes from outside the freeze.

**The second fix.** An attempt carries its sending time, and an answer its permit's end. An answer to a later request, or to one without a date, waits for a proof that rests on no clock. See [dated requests](../dated-requests.md).
What is left is a client that was frozen too, which is [a bound](../../docs/guarantees.md#a-freeze-through-a-recovery).

**Tests.** `TestAMajorityWhoseLeaderWasFrozenDoesNotServeAfterItsRecovery`, `TestAMajorityThatWasFrozenTogetherDoesNotServeAfterItsRecovery`, `TestAFrozenNeighbourGivesNoPermitToAShelfThatWasRecovered`,
`TestAPermitEndsWithItsTermOrAJumpOfAClock`, `TestAClockJumpsOnlyIfItPartsFromTheLeaders`. For the second fix: `TestAMajorityWhoseClocksAllStoodStillDoesNotServeAfterItsRecovery`, which was the expected failure, and those of `internal/sim/thawed_test.go`.

**Cost.** Of the second fix: no wait for a dated request, and 3 to 63 ms for an undated one. Of the first: a permit takes one more round trip, which after a failover runs beside the first commit. A step of a wall clock holds up the shelves of which it is a voter until they have a new permit.
One that has no source of permits stops then, and not up to 10 s later. Not measured. No format changed.
