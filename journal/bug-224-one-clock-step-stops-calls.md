# Bug 224: one clock that stepped ahead stopped the calls of a shelf with a bare quorum

State: fixed

Found by: a tester of the fix of [bug 160](bug-160-ctx-now-after-a-freeze.md)

**How it showed.** One of three regions was down. Later the holder's wall clock stepped ahead by 3 s or more, and stayed so. Procedures with a `ctx` timed out until the clock was put back. Writes went on.

**Cause.** The step may have been a freeze, so a clock had to fit the time as last known both with the skip and without it. The right clocks failed the one, and the holder's the other. So the time was never known again, and the skip counted for good.

**Fix.** A freeze makes every wall clock gain on the holder's monotonic one. The skip now counts only as far as some other voter that is heard has gained too, since the time was last known (`frozenFor` in `replica/clock.go`). One that was not heard then may have gained anything.

**Test.** `TestAHoldersClockThatStepsAheadStopsNoCallOfABareQuorum`.

**Cost.** If all the other clocks of a bare quorum miss a true freeze, it looks just like a step, and `ctx.now` lags. That is part of bug 160.
Calls of a bare quorum still wait for another voter, or for the repair, if a second clock steps ahead at the same moment, or if the step falls between the time as last known and a new leader's first readings. No format changed.
