# The gate counts, and the deep run measures

## The problem
At 86c36ac3, at least 30 tests of the gate judged real time or rates. A change could be refused for a busy machine, and noise could hide a defect:
[bug 1350](bugs/bug-1350-ranges-cost-twice-their-charge.md) passed at 0.81 cores, and failed at 0.96. Most of them needed an idle machine, which added six minutes to each run.

## The rule
A verdict in the gate may not depend on the machine's speed. A test gets there in one of four ways:

| Way | Why a slow machine cannot fail it |
|---|---|
| A fake clock: `synctest`, or the simulator | no real time passes |
| A count that the product makes, such as a procedure's steps | it is the same everywhere |
| A wait for a state, with all other ways out set to minutes | the wait only gets longer |
| A bound on work done, which grows with the time that has passed | a slow machine does less |

What only a measurement can show keeps its test and its limits, with the tag `quiet`. `.ci/deep timing` runs those.

## The pairs
Each breakage was seen to be caught. `go run -C test ./mutation -only TEXT` tries one again.
Those of the first two rows survive on a full machine, so they now name a test with a fake clock.

| Measured | Its twin | The breakage that the twin catches |
|---|---|---|
| `TestStrangersHandshakesAtThePeerPort…` | `TestAProxyAnswersNoMoreHellosThanItsShareCanPayFor`, case `peer port` | a flood at the peer port gets a whole core |
| `…OnADearCurve…`, and its control `…OnTheUsualCurve…` | the same, `dear curve` and `usual curve` | a flood's hellos pay only an estimate (the first case) |
| `TestNewConnectionsGetTwoCoresOfFour` | the cases `… on four` of that test and the next | none of their own |
| `TestRangesOfAConsoleFile…`, and its control `TestAWholeConsoleFile…` | `TestAFloodWaitsForItsShareAndBystandersOvertakeIt`, `ranges` and `whole files`; `TestRangesGetTheWholeFile` | a flood never waits; a bystander queues behind a flood at its address (both tried on `whole files`) |
| `TestHeadsInTinyRecords…`, `TestTinyFloatsInAMadeUpJWT…`, and their controls | the same, `tiny records`, `tiny floats`, `whole records` and `ordinary numbers` | they share the verdict of the row above |
| `TestSilentConnections…` | the same, `silence` | a flood of silent connections never waits |
| `TestStrangersDoNotTakeTheRoomForLargeAnswers` | `TestLargeReadsSucceedWhileStrangersHaveAllTheirRoom` | a flood takes the room for a bystander's large reads |
| `TestCostlyCallsAreServedAgainAfterARush` | the story `TestCopiesOfCostlyCallsDoNotKeepABacklogAlive`, with the same rates | each copy of a costly write takes a turn |
| `TestAShelfThatIsFullOfFollowUpsWorksThemOff` | `TestACallOnAFullShelfCanRunThoughItMakesTwoOthers`, `TestAShelfThatIsFullOfFollowUpsIsWarnedOf` | a call on a full shelf cannot make two others; nobody is told of a shelf that is full of follow-ups |
| `TestAClientWithShortDeadlinesLeavesASilentProxy` | `TestShortDeadlinesLoseOnlyTheReadThatFindsAProxySilent` | a deadline that is shorter than the hedge blames nobody |
| `TestMessagesGoAroundABrokenPair` | `TestRepeatedMessagesGoAroundABrokenPair` | no detour is taken |
| `TestCallsWithCollidingArgumentsHoldUpNobody`, `TestArgumentsWhoseNamesCollideAreChargedWhatTheyCost` | `TestArgumentsWhoseNamesCollideRunOutOfSteps` | names with one hash pay no more than others |
| `TestACallThatTakesSecondsIsStoppedByALimit` | `TestWorkThatTakesSecondsRunsOutOfSteps` | the keys of a sort are paid for before they can grow; a search pays nothing for a long needle |
| `TestNoSingleStepTakesManyTimesTheLimit` | the same | stripping pays nothing for decoding; patterns are compared for nothing |
| `TestNoModuleTakesSecondsToBeRefused` | `TestAModuleThatTakesSecondsIsRefusedWithoutAClock` | functions nest to any depth; a chain of branches has any length |
| `TestNoStatementCostsFarMoreThanItPays` | `TestNoStatementAllocatesFarMoreThanItPays` | join pays nothing for its separators |
| `TestTheWaitForAnIssuersKeyCountsAgainstTheTimeout` | `TestTheWaitForAKeyTakesHalfOfTheTimeoutAtMost` | the wait for an issuer's key outlasts the timeout |
| `TestAWaitForTheThrottleEndsWithTheTimeout` | `TestTheTimeoutAloneEndsAWaitForTheThrottle` | a wait for the throttle outlasts the timeout |

These measured nothing, and only staged their events by real sleeps. So they were changed in place.

| Test | Now | The breakage that it catches |
|---|---|---|
| `TestAStarvedWatcherIsJudgedByWhatItsProxyWrote` | a fake clock. The watcher stalls as it reads the time, since `synctest` cannot wait on a mutex | a starved watcher leaves before it has read what was written in time |
| `TestAProxyGainsNoTimeByWithholdingHeartbeats` | a fake clock | what comes late counts without a heartbeat |
| `TestAStalledNetworkIsToldFromASilentProxy` | a fake clock | a heartbeat that was written late counts |
| `TestAClientThatSitsOutASilenceGainsNothingByIt` | a fake clock | a client may sit out a silence |
| `TestAWatchIsLiveOnlyUnderALease`, and the other four of `client/watch_test.go` | a fake clock | a lease counts from its arrival; a watch stays on a stream whose leases are all too short; a slow caller is told that its key is stale. Three of the five have none |
| Python's `test_it_is_live_only_under_a_lease…` | its proxy stands still until the client says stale, and all other limits are ten minutes | by hand: a heartbeat's lease is ignored |
| `TestTheTimeInWhichABodyArrivesCountsAgainstTheTimeout` | it pauses once the body has begun to arrive, and its timeout is a minute | the time in which a body arrives is not counted |

## How a flood is counted
The twins know nothing of how a proxy shares its time. They use the same floods as the measured tests, and one metric.

| In place of | The twin demands |
|---|---|
| no failed write | the same |
| a p99 within 100 ms | 20 reads of each bystander during which the flood had under 100 answers. One that queued behind the flood would see 200 |
| the cores used, for hellos | answers times the least time of a key exchange on this machine is within the share of the time that has passed |
| the cores used, for other floods | `fletch_throttled_total` rises by 100 |

On four cores of a busy machine, the dear hellos came to 60 to 71% of their bound, and beside twelve busy loops to 7 to 37%.

| An option that lost | Why |
|---|---|
| The cores used, with a wider margin | What no share is charged for depends on the machine, as in bugs 864 and 1350. And a proxy without any guard takes little over one core |
| A fixed number of answers a second | A faster machine overshoots it, unless it repeats today's estimates of cost |
| A fixed number of answers before the verdict | Beside eight other clusters on four cores, the peer port answered 135 hellos of 200 in 90 s. After 10 s, one now suffices |
| 1,000 waits, and some answers, for every flood | Heads in tiny records had one answer in 90 s, since the rest time out. And a slow sender cannot fill two cores with silent connections |

## What the gate no longer sees
- Work that costs more than it is charged, as in bugs 864 and 1350, unless it is a handshake. Elections under a flood.
- A builtin that takes too long for its price, allocates little, and is none of the listed cases.
- A message that is lost as its link breaks, as in bug 900. That bug has a test of its own.

## Two tests that had ceased to test
Both passed with their guard broken.
- The strangers of `TestStrangersDoNotTakeTheRoomForLargeAnswers` now get 413 for their body, and so take no room. A first twin copied that flood, and its breakage survived. The twin now fills the room directly.
- The case "long patterns are compared" runs out of steps while it makes its strings, and compares nothing. A case with shorter ones stands beside it.

## Four deep jobs
`.ci/deep` could not pass: the audit failed at a documented bound, and the mutations would have added 40 GB to the build cache.

**The audit** now excuses a break only by promise and scenario together, and only while the README's known issues link to its explanation. To excuse a whole row would hide new breaks of CLOCK-1, which several scenarios check.
The README's late answers (TIME-1) have no scenario of their own and no known cause, so they still fail the job.

**Mutations.** Each breakage is built in a copy of one cache, made of hard links. We also thought of emptying one cache whenever it grows too large. But then all jobs would wait for a cold build, or each repeat it.

At first only parts ran, once, on four cores of a busy machine:

| Part | Result | For the whole job on 32 cores, computed |
|---|---|---|
| `quiet-e2e`, `quiet-rest` | passed, in 675 s and about 320 s | they run beside `stress`, which decides: about 20 minutes |
| the audit's `power-cut-erases-region` | BRIEF-6 is BROKEN and listed, and the exit code is 0 | about five minutes, by earlier runs |
| `fuzz`, at a tenth of its count | all 11 targets passed | about ten minutes on its lane |
| two shards of 24 of the mutations | 103 of 104 were caught, in 9 and 13 minutes with the cold build. The first shard's folder stayed under 1.8 GB | about 20 minutes |
| `stress`, the race detector, fresh seeds | not run | not known for the race detector |

Two jobs then ran at c95b33be, side by side on 16 cores each, and both failed. [The audit](../audit/results/promises.md#c95b33be) had two breaks that it does not excuse. Of the timing job:

| Part | Result |
|---|---|
| `quiet-e2e` | passed, in 665 s |
| `quiet-rest` | one case failed: `max` with a key took 343 ns a step in `TestNoStatementCostsFarMoreThanItPays`. It had one core, beside the audit |
| `stress` | 13 of 15 cases passed, in 1,039 s. An operation waited 3.2 s with one proxy's large packets lost, and 2.3 s with loss after ten minutes of visits, where 2 s are allowed. We suspect [the windows](true-windows.md), which now retry a silent loss after 2 s and not 0.8. That is not traced, and 13 of 15 also passed before them |

The survivor was "a revocation does not outwait the lease of a silent proxy". The wait for the island's shelves to fail over, 1.7 s, hid it. Its story now has a case in which they have failed over already.

The two twins of the floods passed six times of six beside four to twelve busy loops and other tests. A breakage of a share of the cores is caught only if the victim can get more than that share, so it can survive on a full machine.

### A third try
These parts ran on a busy machine, at several commits. No job ran whole, so **we still do not know that each ends within 30 minutes.**

| Part | Result |
|---|---|
| `quiet-e2e`, `quiet-rest` | passed |
| `stress`, on four shared cores | 10 of 15 long cases passed. Three failed during a stall of the machine's disk. Two had a read of 2.3 and 2.5 s on a full link of 20 Mbit/s. Five repeats of those two stayed near 1 s, and we did not trace them |
| the race detector | no race in the core's packages up to `procedure`. The simulator's tests did not compile with it, which is mended. The rest did not run |
| `fuzz` | 6 of 13 targets ran, and passed |
| `next-slips`, `next-upgrade` | passed, once the golden logs had guests. Before that, version 4 could not have been frozen |
| the audit | only its four scenarios of feeds ran, and broke no promise |
| mutations | about 970 of 1,348 were tried, and ten survived. Nine are now caught. "A flood's hellos pay only an estimate" needs a machine that is not full, and was not tried again |
