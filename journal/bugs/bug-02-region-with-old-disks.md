# Bug 2: a region that returned with old disks lost a confirmed write

State: fixed

Found by: the review at 52a7f88

**How it showed.** A region came back from copies while one proxy elsewhere was paused, and a sold seat was read as free. A group of former voters could revive in the same way.

**Cause.** That of [bug 1](bug-01-two-old-disks.md): two old disks and two voters that lagged by one batch made four.

**Fix and cost.** The same. Five voters now outvote two old disks with no condition, and no region has more than two.

**Tests.** `TestARealRegionThatReturnsDoesNotOutvoteAPausedVoter` on real processes; `TestARegionThatReturnsWithOldDisksCatchesUpBeforeItVotes`, `TestTwoOldDisksDoNotOutvoteAPausedHolder`,
`TestAnAwaitedFirstVoterAndAnotherOldDiskLoseNoWrite`, `TestAGiverThatIsRolledBackDoesNotServeWhatItGave` and `TestARestoredRegionDoesNotReviveFormerVoters`.
