# Bug 160: `ctx.now` lags after a freeze of both clocks

State: fixed

Found by: the check of [the changed tests](../changed-tests.md)

**How it showed.** The simulator's check of `ctx.now` had been switched off after a thaw. In a story, all five voters were frozen for 10 s with their monotonic clocks, and the next call was told a time 9,969 ms in the past. The guarantees allow 2 s.

**Cause.** A leader keeps each voter's wall clock as an offset from its own monotonic clock, and trusts that for a second by the same clock. After a freeze the offsets are too small, and still look fresh.

**The first fix** covers every freeze that the machine's own wall clock shows. Each round notes what that clock has gained on the monotonic one, from 20 ms on (`replica/skips.go`).
Such a *skip* counts towards the age of whatever was learned before it. A voter's clock that may thus lag by over 2 s is left out, so the time is unknown until most voters have answered a later stamp.
If those disagree, a clock must fit the time as last known both with the skip and without it, since either may be true.

The proxy's own time, by which tokens expire, lagged in the same way. After a skip of over a second, the proxy now answers 503 until one of its groups has told the time, or for 3 s. The shell then asks for it again.

**The second fix** is for a holder whose clocks both stood still, and which can see nothing until a voter answers. A call is told the shelf's time only once most voters have answered a stamp from after its arrival,
and none of their clocks that could be the median is over 2 s ahead of that time (`replica/timecheck.go`). If one is, more voters must answer, or [referees](bug-224-one-clock-step-stops-calls.md).
The question leaves as the call arrives, rides on appends or shares the heartbeat of reads, and serves all who came before it. The call meanwhile waits in its objects' queues (`exec/timing.go`).

A call is first tried without the time, and is stopped if it touches `now`, `region`, `later` or `send`. Only then does it wait, and run again. So the shop's usual checkout, which takes a `ctx` and uses none of these, pays nothing.
A follow-up that takes a `ctx` always waits. Whether one is due, and whether a receipt has expired, still go by the unchecked time: a lag makes them late by one more heartbeat, and never early.
The rules about skips stay, since tokens and recoveries go by that time too.

**Tests.** `TestACallAfterAFreezeIsToldTheTime`, `TestAFollowUpAfterAFreezeIsToldTheTime`, `TestOneClockThatHasSeenAFreezeHoldsBackACall`, `TestCallsShareTheirCheckOfTheTime`, `TestACallThatDoesNotUseTheTimeDoesNotWaitForIt`, `TestCostlyCallsThatUseTheTimeLastAllFinish`.
For skips: `TestSlowClocksDoNotGainByAFreeze`, `TestACallIsToldTheTimeThoughTheVotersThatAnswerMissedAFreeze`, `TestAProxyThatWasFrozenTakesNoRequestByItsOldTime`, `TestTheClockAsksTheCoreAfterAFreeze` and `TestSkipsAreWhatTheWallClockGains`.
The check hides faults of the unchecked time from those stories, so `replica/clock_test.go` tests that directly. The simulator allows no lag after a freeze any more. Two stories that time a call to the millisecond now allow for its check: `TestWhoHasSeenACallsEffectSeesItsMakers` and `TestARestoredCallForZeroSecondsLaterRunsWhileOneProxyIsThreeQuartersFull`.

**Cost.** A call that uses the time takes one more round trip to a quorum, and its first part runs twice.
On 15 simulated proxies, with `fletch-lab sim --regions 5 --proxies 3 --workload`:

| | Before | After |
|---|---|---|
| `peak`, scale 0.05: all checkouts, p50 / p99 | 25.1 / 179.6 ms | 25.0 / 179.0 |
| The same: CPU an operation | 446 µs | 449 |
| `overload`, scale 0.02: answers a second | 32,696 | 32,472 |
| `expiring-holds`, scale 0.05: a regional hold that schedules its expiry, p50 / p99 | 24.6 / 101.8 ms | 48.1 / 198.8 |
| Such holds on one block, 5,000 a second from three continents, p50 / p99 | 36 / 317 ms | 72 / 408 |
| The same at 30,000 a second: answers a second | 15,311 | 11,826 |

With a bare quorum and few proxies, one fast clock makes such calls wait: [bug 224](bug-224-one-clock-step-stops-calls.md). A request has one more field on the wire.

**What lost.** To make every call with a `ctx` wait doubled the time of a checkout: 48.7 ms at the median, from 25.1.
Adding skips to the monotonic clock itself would make every freeze a pause. But a wrong wall clock could then cut short the waits that fence a recovery or a revocation.
A follower cannot refuse the entry instead: it cannot tell a frozen leader from a late message, nor know that the entry has not committed.
