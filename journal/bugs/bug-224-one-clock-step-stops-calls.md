# Bug 224: one clock that steps ahead stops the calls of a shelf with a bare quorum

**When it shows.** If a shelf hears a bare quorum, one of whose wall clocks is over 2 s ahead, and the proxies that answer with right clocks are at most half of the cluster's, or all in the holder's region (as with three or six proxies in three regions, of which one is down), procedures that use the time wait until another voter answers or the clock is put back. If it is the holder's clock, so may follow-ups and the expiry of receipts. `fletch status` names the shelf. Reads and other writes go on, and no answer is wrong.

State: fixed, to a bound

Found by: a tester of the first fix of [bug 160](bug-160-ctx-now-after-a-freeze.md)

**How it showed.** One of three regions was down. Later the holder's wall clock stepped ahead by 3 s or more, and stayed so. Procedures with a `ctx` timed out until the clock was put back.

**Cause.** The step may have been a freeze that the other voters in the quorum have missed. Fresh answers from them do not help, since they are the same in both cases.

**What is fixed.** The case that showed it. A leader whose voters leave the time in doubt asks all proxies for their clocks at each heartbeat, as *referees* (`replica/timecheck.go`).
If most of the cluster's proxies, and not only those of the holder's region, say that it is no later than the shelf's time, there was no freeze ([bug 256](bug-256-half-the-referees-confirm-a-frozen-time.md)). Referees never move a time ahead, so no call can be early by them.
Calls that do not use the time no longer wait at all. A shelf that still cannot tell the time says so in `fletch status`, with the way out.

**The bound.** Too few referees. Take three proxies, of which one is down and one is 10 s ahead of the other. Either that clock has stepped, or it alone has seen a freeze. One clock is wrong in both cases,
and all that can be heard is the same, so any answer is wrong in one of them. No fix is possible without a clock from outside the cluster.

> A: at time *t*, Osaka's wall clock steps ahead by 10 s, and a call without a date arrives. B: at *t* both machines are frozen for 10 s, Seoul's with its wall clock, and then that call arrives.
> All four clocks read the same in both. An answer of *t* is 10 s late in B. One of *t* + 8 s or more is early in A, and expires holds that still run.

With two proxies a region the three that agree are only half, and may all have missed a freeze, which the guarantee on `ctx.now` allows.
Since bug 160 was fixed this holds for any voter's clock, and not only the holder's: the holder may be the one that missed the freeze.

**An attempt that failed.** The skip counted only as far as some other voter's clock had gained too. That ended the wait. But if those voters had missed a true freeze, `ctx.now` then lagged,
though only a minority of the clocks was wrong: `TestACallIsToldTheTimeThoughTheVotersThatAnswerMissedAFreeze`. A wait is less bad than a wrong answer, so it was undone.

**Tests.** `TestAHoldersClockThatStepsAheadStopsNoCallOfABareQuorum` and `TestTheStatusNamesAShelfThatCannotTellTheTime`. `TestWithoutRefereesACallWaitsUntilTheClocksAgree` shows the bound.

**Cost.** While in doubt, a shelf sends each proxy five small messages a second, and a call that uses the time waits for up to 200 ms and the answers of most of the cluster.
Its time then also rests on half of the cluster's clocks not being slow. There are two new types of a group's messages, and a new field in a shelf's report.
