# Bug 160: `ctx.now` lags after a freeze of both clocks

Known issue: If a holder is frozen together with its wall clock too (as a paused virtual machine may be), and the other voters are stopped meanwhile and so do not replace it, a call that runs within a second of the thaw is told a `ctx.now` that lags by the length of the freeze. It also lags, until another voter answers, if the holder's wall clock shows the freeze but it hears a bare quorum whose other wall clocks all missed it. A procedure may then take a hold or an offer for valid that has expired.

State: open

Found by: the check of [the changed tests](changed-tests.md)

**How it showed.** The simulator's check of `ctx.now` had been switched off after a thaw. In a story, all five voters were frozen for 10 s with their monotonic clocks, and the next call was told a time 9,969 ms in the past. The guarantees allow 2 s.

**Cause.** A leader keeps each voter's wall clock as an offset from its own monotonic clock, and trusts that for a second by the same clock. After a freeze the offsets are too small, and still look fresh.

**What is fixed.** Every freeze that the machine's own wall clock shows. Each round notes what that clock has gained on the monotonic one, from 20 ms on (`replica/skips.go`).
Such a *skip* counts towards the age of whatever was learned before it. A voter's clock that may thus lag by over 2 s is left out, so the time is unknown until most voters have answered a later stamp.
If those disagree, a clock must fit the time as last known both with the skip and without it, since either may be true. A skip that no other voter's clock shows is taken for a step ([bug 224](bug-224-one-clock-step-stops-calls.md)).

The proxy's own time, by which tokens expire, lagged in the same way. After a skip of over a second, the proxy now answers 503 until one of its groups has told the time, or for 3 s. The shell then asks for it again.

**What is open.** Both of the holder's clocks stood still, and it still leads. Nothing that it can see tells the thaw from the moment before the freeze, until a voter answers. By then the call has run, and its entry is in that voter's log.
So the only cure is a round trip to a quorum before each call with a `ctx`, besides that of its commit. That would double the time of a checkout, and is not built.
A follower cannot refuse the entry instead: it cannot tell a frozen leader from a late message, nor know that the entry has not committed.
Likewise, a freeze that only the holder's wall clock shows, of all that it hears, cannot be told from a step of that clock.

**Tests.** `TestACallAfterAFreezeIsToldTheTime`, whose case "both its clocks stop" is expected to fail, as is `TestACallIsToldTheTimeThoughTheVotersThatAnswerMissedAFreeze`; `TestSlowClocksDoNotGainByAFreeze`, `TestAProxyThatWasFrozenTakesNoRequestByItsOldTime`, `TestTheClockAsksTheCoreAfterAFreeze` and `TestSkipsAreWhatTheWallClockGains`.
The simulator allows a lag only for 12 s after a freeze of both clocks, and only of its length.

**Cost.** When a holder's wall clock steps ahead by 2 s, its shelves wait for a heartbeat's answers before they run a write or a call. Bug 224 says when calls wait longer. Not measured. No format changed.

**What lost.** Adding skips to the monotonic clock itself would make every freeze a pause. But a wrong wall clock could then cut short the waits that fence a recovery or a revocation.
