# Bug 160: `ctx.now` lags after a freeze

Known issue: If most voters of a shelf are frozen together with their monotonic clocks, as a hypervisor may do, a call that runs just after the thaw is told a `ctx.now` that lags by the length of the freeze, though every wall clock is right. A procedure may then take a hold or an offer for valid that has expired.

State: open

Found by: the check of [the changed tests](changed-tests.md)

**How it showed.** The simulator's check of `ctx.now` had been switched off after a thaw. In a story, all five voters were frozen for 10 s, and the next call was told a time 9,969 ms in the past. The guarantees allow 2 s.

**Cause.** A leader keeps each voter's wall clock as an offset from its own monotonic clock, and trusts that for a second by the same clock. After a freeze the offsets are too small, and still look fresh.

**Test.** The case "its clock stops" of `TestACallAfterAFreezeIsToldTheTime` is expected to fail. For 12 s after a thaw the simulator allows a lag as long as the freeze, and no more. That allowance goes with this bug.

**What is left to try.** A leader already notices when its own wall clock jumps (`replica/steady.go`). It could then count only the clocks in answers to later stamps, and call the time unknown until it has those. No fix has been tried.
