# Bug 67: a cut-off majority that was frozen serves after its recovery

Known issue: If a shelf's majority is cut off and frozen together, with its wall clocks too (as paused virtual machines may be), and the shelf is recovered meanwhile, that majority can serve old values and confirm writes for up to 10 s after it thaws while still cut off. Destroy such machines before `fletch recover`.

State: open

Found by: the review at 52a7f88

**How it showed.** In simulation: three voters were cut off, their leader was frozen, and the shelf was recovered. The leader thawed during the cut, read an old value, and confirmed a write.

**Cause.** A holder that misses a voter serves on a [permit](fencing-a-recovery.md) of 10 s, which a recovery waits out. On a frozen clock it had not run out.

**What is fixed.**
- A leader holds its monotonic clock against the wall clock of each voter, its own too (`replica/steady.go`). If one jumps by over 0.5 s, either way, the permit is void.
  Reads and commits under way are answered only after a new one. Many short freezes add up, and are noticed too.
- A permit ends with its term, since a follower watches no clocks.
- Whoever grants a permit first has its own quorum confirm it. A frozen neighbour could otherwise pass on time that was long over.

So one clock that has run is enough, among the holder and the voters whose answers it waits for. Containers that are restored together are safe, since their wall clocks are their hosts'.

**What is open.** Those machines are all frozen for the same span, wall clocks included, and thaw while still cut off. They serve for the rest of the permit, or until one of their clocks is put right.
Nothing that they can see tells the thaw from the moment before the freeze. So a rule that stops them must stop any majority at the instant when it loses touch with the others.
A recovery may need just one survivor. Every read and write would therefore have to wait for all five voters, or for the atlas's quorum, and a single slow voter would slow or stop its shelves.
That gives up what a quorum is for. The other way is for `recover` to take the operator's word that the missing machines are stopped, which fences nothing.

**Tests.** `TestAMajorityWhoseLeaderWasFrozenDoesNotServeAfterItsRecovery`, `TestAMajorityThatWasFrozenTogetherDoesNotServeAfterItsRecovery`, `TestAFrozenNeighbourGivesNoPermitToAShelfThatWasRecovered`,
`TestAPermitEndsWithItsTermOrAJumpOfAClock`, `TestAClockJumpsOnlyIfItPartsFromTheLeaders`. `TestAMajorityWhoseClocksAllStoodStillDoesNotServeAfterItsRecovery` is expected to fail.

**Cost.** A permit takes one more round trip, which after a failover runs beside the first commit. A step of a wall clock holds up the shelves of which it is a voter until they have a new permit.
One that has no source of permits stops then, and not up to 10 s later. Not measured. No format changed.
