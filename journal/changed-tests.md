# The tests that have changed since 52a7f88

A fault test is never eased. So somebody who wrote none of these changes compared every test function of 52a7f88, and of its review, with its successor.
The same went for the simulator, the lab's checkers, `spec/check.sh`, the breakages, and the promises of the documents. Renamings and added demands are not listed.

## Eased, and strict again
| Change | Now |
|---|---|
| For 12 s after any thaw, the simulator allowed any lag of `ctx.now`, and checked no stream's age or silence | It allows only the length of the freeze, and no silence. Even that breaks promises: open bugs [160](bugs/bug-160-ctx-now-after-a-freeze.md) and [161](bugs/bug-161-late-stale-after-a-freeze.md) |
| `TestAnotherCallerPassesAFloodThroughManyOrigins` was dropped while it failed | It is back, and passes since the fix of bug [162](bugs/bug-162-flood-through-many-origins.md) |
| Strangers' floods moved to another address than the honest client's | A second client has the flood's address, an open connection and the same limits. All ten tests pass. New connections from one address have always shared a turn |
| The restart after a lost region moved from 15 s to 6 s | The wait that it tests is over by 15 s. `TestARestartSoonAfterARegionIsLostStopsNothing` keeps that time, and demands that nothing stops |
| The 90 s to settle count from a dead proxy's last late report ([bug 65](bugs/bug-65-settle-limit.md)) | That is right, but no longer holds for a proxy that has exited as removed |
| `make test` began to skip the heaviest tests, and CI still ran that target | CI runs `make test-all`. No test has gained any other skip |
| `recover-atlas` "loses nothing" became "loses no object" | Bug [164](bugs/bug-164-recovery-loses-a-deploy.md), since fixed |

## Justified by a rule that has changed
| Change | Why it stands |
|---|---|
| The simulator's operator, `confirmForTheLost`, also in the tests of recovery | She acts only if a voter is lost for good and the old quorum is present, and never on an old disk. No check of answers has changed. But she is needed where nobody was, which is open bug [33](bugs/bug-33-restart-after-a-lost-region.md) |
| The simulator's operator `confirmFounder` | A first proxy that restarts alone now admits nobody ([bug 136](bugs/bug-136-first-disk-founds-a-second-cluster.md)). She ends only that wait, once, and after the faults |
| Tests of unsure voters start the fifth, or confirm disks. `TestAfterAPowerCutFourOutvoteOneOldDisk` is gone | Four unsure voters lost a write ([bug 1](bugs/bug-01-two-old-disks.md)). The tests now demand that four elect nobody |
| `TestGivingUpALostVoterEndsTheWaitForIt` is gone | What it demanded lost a write. Its faults are a case of `TestTheStatusLeadsOutOfEveryWaitForUnsureVoters` |
| `TestAnEmptyReplicaDoesNotVote` is gone | One may now complete all voters. Three tests demand that it counts in no other way |
| Nine tests of reads allow a round trip to a quorum | [Bug 8](bugs/bug-08-frozen-holder.md). Those that a deaf holder cannot answer judge the value in place of the time, and still catch their breakages. The read behind large ones gets two round trips |
| `TestAFullCentreLeavesFurtherObjectsToTheNextShelf` has 120 readers for 40 | Readers that wait for a quorum do not fill a processor. It demands the same, and catches both breakages |
| The stories of markers read a cut whose shelves have not met, and the simulator tries such a cut again | It is no backup any more ([bug 10](bugs/bug-10-backup-not-one-moment.md)). They demand the same values, and catch their breakages. The simulator still merges it, and now demands one moment |
| Tests of a lost region keep a fourth voter away | They need the wait that they cure. Others test the fourth voter |
| A removed proxy's disk stays out, a second restore is refused, a deploy leaves a silent proxy, allotments have other keys | The old demands were bugs 27, 105, 50 and 13 |
| Breakages of the read lease and of the quorum of four are gone | So are those rules. Their successors have breakages |

## As strict
| Change | Why |
|---|---|
| A full shelf has 180 s to fill, for 90 | That is its set-up. It still has 30 s to run a call, and a slow machine now fails where it skipped |
| Procedures are timed by the processor's clock | Their limit is processor time, and the bounds are the same |
| `spec/check.sh` | Every old case is there with its old bounds, or within a larger one |
| The lab's neighbour follows one diversion under an overload | Its failures were not judged there at all |
| Some stories choose their victims, or hold messages back, to reach their situations | They demand the same |
| Tests with the tags `slow` and `quiet` | CI runs them |

**Also after that check,** the audit's load renamed the shop's counter and price book from `counter/0` and `prices/0` to the keys that the shop's README has always given.
Since [bug 115](bugs/bug-115-shop-matched-by-number.md) the shop takes no others, and it rejected every checkout. The checker, the rates and the faults are unchanged.

**After that check,** seed 395099795863 (at e7fd6ef) failed by a fault of the new check for freezes. It put a request's deadline off by the length of a freeze as the drifting clock
would have measured it, 10.3 s, and not by the true 10.8 s for which its timers had stood still. It now uses the true length. Requests without a freeze are judged as before.

## A second check, from 0ad53797 to 9c1294c2
Again by somebody who wrote none of it, mostly by reading. No demand was eased. It agrees with the two notes above.

| Change | Verdict |
|---|---|
| The deaths in `TestAFollowUpIsRefusedAfterTwoDeathsUntilItHasNewCode` leave a crash's report | Justified: to blame a death without evidence was [bug 165](bugs/bug-165-innocent-follow-up-failed.md). On real processes, crashes and hangs must still fail, and now a kill for memory too |
| `TestAnEmptyReplicaDoesNotVote` | Justified, as above. Its successors judge whether anybody leads, and their rules have breakages |
| The import of 550,000 follow-ups must succeed | Justified: the refusal was [bug 185](bugs/bug-185-restore-of-a-full-shelf.md). The import is the same, and all must be pending after a backup and a restore. Bug 45's tests show that a full shelf works them off |
| `status` exits with 1 after an interrupted import | Justified: 0 was bug 137. Nothing else in the test has changed |
| `TestSlowRelayIsReplaced` waits for a prompt pong first | As strict: fault and limit are the same, and it still fails without the rule. A relay that is slow from its first pong is not replaced, as before; no test has aimed at that |
| The stories of a deleted object's stub, of a receipt that waits, and of fights beside a stranded object have other workloads | As strict: they reach their rules again, with the same bounds. The old workloads still pass |
| `TestNoRouteJudgesATokenByAnAtlasThatMayBeOld` has a cluster that has formed | As strict: only the words of the refusal depend on that. The old form passes too |
| Other changed tests, and the breakages | They add cases or demands. No breakage is gone, and six name other tests |
| `.ci/run` | It runs every target that it ran at 52a7f88, `test` as `test-all`, and `race` in parts. No test of 52a7f88 has moved behind a tag. A package has 30 minutes for 10, and each sixth of the stories has the 20 that all had under the race detector |

The tests of bug 190 had a minority confirm a deploy, which bug 195 ended. Their replacement demands the same of whatever is confirmed, and was checked by reading as just as strict.

## A third check, from d2d1e7d8 to 7bbdebe8
Again by somebody who wrote none of it: by reading, and by trying the fixes on real processes.

| Change | Verdict |
|---|---|
| `TestTheStatusLeadsOutOfAWaitForMostProxies` raises the version to what it is, and does not set CORS | Justified: that five of fifteen confirmed CORS was [bug 203](bugs/bug-203-restore-and-cors-confirmed-early.md). The new command too must be agreed, and stored by all that report. As before, its `obey` confirms disks without a token, so it cannot see a printed command being refused |
| `TestGoldenDataFoldersStillServe` confirms the disk first | Justified: that a copy served unasked was [bug 136](bugs/bug-136-first-disk-founds-a-second-cluster.md). The folder and the request are the same |
| `confirm` in the check of the promises falls back on `--data` | As strict about what follows a confirmation. Weaker in one respect: a refusal of the command that the status prints no longer breaks anything. Since [bug 202](bugs/bug-202-revoked-token-repairs-through-an-old-disk.md) that happens, in six proxies of which four return from a power cut |
| The simulator's checks after a freeze | Stricter. They allowed for every freeze, and now only for one in which the wall clock stood still or was put back. The 12 s count from the first round after the thaw |
| The tests of bugs 103, 136, 160 and 161 | Stricter: the cases that were expected to fail must pass, with the same bounds. The expected failures are new cases |
| Other changed Go tests, and the simulator's requests | They add cases, or follow a changed signature |

## A fourth check, from 7bbdebe8 to 9f11e67a
Again by somebody who wrote none of it. No demand was eased.

| Change | Verdict |
|---|---|
| The Go client's fake proxies answer a local status, and do not count it as an attempt | As strict: `confirm-disk` and `recover-atlas` must still be sent exactly once, and without an ID |
| The API's fake refuses a command that is stale | Stricter: it does what the atlas's leader does |
| The tests of the cluster's time pass the proxy's own clock too | As strict: times and demands are the same, and none of them has a time that goes back |
| The tests of bugs 156 and 162 | Stricter: they were expected to fail, and must pass with the same workloads and bounds |
| Seven breakages have other texts, as their lines or effects have changed | They break the same rules. Each was tried, and the same test catches it |
| Other changed tests, and the golden messages | They add cases, or follow a changed signature or the report's new field |

## A fifth check, from 9f11e67a to 88637f7b
Again by somebody who wrote none of it, and only by reading. No demand of an existing test was eased.

| Change | Verdict |
|---|---|
| `foundOnceConfirmed` asks for the status before it confirms the disk | Stricter: the status must exit with 1 and name the command. The confirmation and what follows are the same |
| `TestAnAtlasWithoutAQuorumIsNamedAndCured` | Stricter: the advice must name `--data`. Faults, causes and cure are the same. It still obeys without a token, and judges only the words |
| The API's fake tells when the atlas last had a leader | As strict: that is constant in every earlier test |
| The new `TestACallIsToldTheTimeThoughTheVotersThatAnswerMissedAFreeze` is expected to fail, as bug 160 | No test was eased. But its wrong answer came with the fix of [bug 224](bugs/bug-224-one-clock-step-stops-calls.md): at 9f11e67a that call would have waited. So that fix was undone: this test must now pass, and that of bug 224 is expected to fail |
| Other new tests, and the breakages | They add cases. No breakage is gone or changed |

## A sixth check, from 88637f7b to 3f8e17ec
Again by somebody who wrote none of it, and only by reading. **One stage was eased, and that was undone.**

| Change | Verdict |
|---|---|
| `make sim` leaves out fresh seeds of 1,000 proxies, and runs 43136 | **Not as strict.** About one run in ten tried a new plan of that size. Now every run tries the same one, which was chosen because it passes. That guards better against a regression at that size, but explores nothing. Seed 395099796252, which led to this, [has no verdict](bugs/bug-213-everybody-pings-everybody.md): it has not been shown to be only slow, and no test runs it. Smaller seeds, limits and checks are the same. So `make sim` is again as it was. The seed has since passed, in 39 minutes |
| `TestLateCopiesOfMessagesSetNoTimeBack` has a second case | As strict in its demands: "right clocks" is the old test, with the same seed, times and bound. Since [bug 219](bugs/bug-219-time-lags-after-a-pause.md) that case cannot see a group's time go back briefly. The new one can, at one proxy of six |
| The test of [bug 224](bugs/bug-224-one-clock-step-stops-calls.md) is expected to fail, and its breakage is gone | Justified: the fix caused a wrong answer and was undone. The replica's code and all breakages are exactly as at 9f11e67a. The test's steps are the same, though its mark accepts any wait that times out |
| `TestACallIsToldTheTimeThoughTheVotersThatAnswerMissedAFreeze` must pass | Stricter, with the same steps and bound |
| The new expected failure of bug 3 | It adds a case |
| `audit/machine.sh` | It is exactly as at 52a7f88. The first disk is confirmed by hand, as its README says |
| `TestOldMessagesDoNotMakeAFreshIDInvalid` is unchanged | Probably blunted by bug 219's fix too, at 3f8e17ec. It submits 0.2 s after the pause, while the proxy still doubts the old time, and so no longer needs the atlas's. Both of its breakages should then survive. They did, so it has the second case that this check proposed, with a slow clock |

## A seventh check, from 3f8e17ec to ca8c31bc
Again by somebody who wrote none of it, and only by reading.

| Change | Verdict |
|---|---|
| Under the race detector each story has its own process, with the 20 minutes that a sixth of them had. One sixth had got several of the heaviest, and run out of time | As strict in what it checks, **but not in time.** It is accepted since that limit is a watchdog, and no claim about the product. Every story runs, with the same seed and simulated deadlines, and a failure or a race fails the target. A race between two stories on a package's variable no longer shows |
| Under the race detector a package had 30 minutes for 20 | A looser limit, so it was put back. `internal/sim` takes 16 |
| `TestOldMessagesDoNotMakeAFreshIDInvalid` has a second case | Stricter. The first is the old test |

## An eighth check, from 5306b822 to 178a720
Again by somebody who wrote none of it: by reading, and by running five of the old tests against the new code. **One test had lost a workload that was not wrong, and one breakage was coarser.** Both were then mended as this check proposed.

| Change | Verdict |
|---|---|
| `TestARushIsRationedAndWhatIsRefusedDoesNotRun` has a heavier rush, and demands 50 refusals for one | Stricter in its demand, and its breakage is caught. **But its workload was replaced**, and nothing now runs a rush close to what the holder takes. The old one passes at 178a720, with 68 refusals. It should come back as a second case |
| The breakage "a hub vouches for its copy by itself" adds a minute for a second | **Coarser.** With a second it survives `TestAHubPassesOnTheAgeOfItsCopy`. `TestAFastClockUpstreamMakesNoCopyLookNewer` still catches that, and should be named for it |
| `TestPongsForAnEarlierRunDoNotVouchForAnAtlas` holds back this run's pings, and gives the old pongs a recent stamp | Justified, and stricter. The old test fails even if no old pong is delivered. The breakage is caught |
| `TestARestoredCallForZeroSecondsLaterRunsWhileOneProxyIsThreeQuartersFull` calls 20 ms earlier | Justified: with the old timing the backup has no pending call, and with the new one it has. The demand is the same |
| `TestWhoHasSeenACallsEffectSeesItsMakers` deafens the holder once the maker has run | Justified: the old story no longer reaches its race, and says so. The demand is the same, and the breakage is caught |
| `TestARestoreFinishesThoughARegionsOnlyProxyDiedBeforeItHadAShelf` has another precondition | Justified: a settled region without buckets was [bug 237](bugs/bug-237-region-never-starts.md). Faults and demands are the same |
| `TestOnlyTheFolderThatWasJustMadeHasAFirstStart` and its breakage are gone | Justified: that any folder founded unasked was [bug 136](bugs/bug-136-first-disk-founds-a-second-cluster.md). Their successors demand more. Tests and rigs that found a cluster now confirm its first disk, once |
| The tests of bugs 3 (three old disks and a token), 69, 136, 160, 224 and 227 | Stricter: they were expected to fail, and must pass with the same steps and bounds. The expected failures of bugs 69 and 224 are new cases. The seed of bug 227 is another run by now, so the proof of that fix is its two new tests |
| The simulator's checks after a freeze | Stricter. They allow `ctx.now` no lag, and a watch only the freezes of its own proxy |
| Eleven breakages name other tests | They break the same lines, and each is caught. The earlier tests still run. Four had been seen to let their breakage survive, among them `TestBackupsUnderEachKindOfFault`. Most of the new ones are unit tests, which show that a rule is there, but not that a cluster needs it |
| Other changed breakages | They follow their lines. "A restore leaves a setup that no restore takes" must now break two checks, and a new one breaks the atlas's alone. That of the dates that a shelf logs gave way to seven |
| 25 more tests skip under `-short` | As strict in CI, which never passes that flag. `make test` alone shows less |
| `make promises` stops after 19.5 minutes for 14.5 | Accepted: that is a watchdog for the whole run, which has more scenarios. No scenario's limit changed. In `setup-churn`, one theft in eight is now a `confirm-disk` in place of a write |
| `obey`, the API's fake, the helper's test, the samples of round trips | Stricter or the same. The helper's task now ends, and the samples are a second apart, since those that overlap no longer count |
| Other changed tests, and the golden files | They add cases, or follow a changed signature or format |

No row of `audit/PROMISES.md` was weakened or dropped, and `SECURITY.md` is unchanged. The other documents promise less in four places:

| Promise | Verdict |
|---|---|
| After a power cut without one of the atlas's voters, all shelves wait for an operator, and not only that voter's | **Less available.** It is the recorded cost of ending a wrong answer ([bug 3](bugs/bug-03-outdated-voters.md)), and widens [bug 33](bugs/bug-33-restart-after-a-lost-region.md) |
| In a bare quorum with too few referees, any voter's fast clock stops the calls that use the time, and not only the holder's | **Less available** there, and more so elsewhere. It is the recorded cost of ending a wrong answer ([bug 160](bugs/bug-160-ctx-now-after-a-freeze.md)), and part of [bug 224](bugs/bug-224-one-clock-step-stops-calls.md) |
| Where referees decide, `ctx.now` assumes that most of the cluster's clocks are not slow | **A new assumption.** If the fast clock was the holder's, such a call used to wait |
| The bound on old disks holds for the atlas too, and no running proxy may be cloned with its memory | Newly said, and needed before too. Neither stands in for a fix |

## A ninth check, from 178a720 to 91d6b2f
Again by somebody who wrote none of it: by reading, and by running the changed breakages. **The Python and TypeScript tests of bug 252 were deleted.** No other test is less strict.

| Change | Verdict |
|---|---|
| The Go test of [bug 252](bugs/bug-252-copies-share-a-slow-link.md) has moved, and is expected to fail | Justified: its fix caused [bug 263](bugs/bug-263-large-put-fails-with-a-silent-region.md), which is worse, and was undone. Its steps and bounds are the same, and the bug is a known issue again |
| Its tests in Python and TypeScript are gone | **Less is shown.** The bug is open in all three clients, and only Go's test says so. Bug 263 too has a test only in Go. The two should come back, as expected failures or with the next fix |
| `TestARepeatSucceedsThoughTheSetupIsFullAndTheIssuerDown` shortens both records before it repeats | Justified: that an unchanged record was refused was [bug 264](bugs/bug-264-full-setup-keeps-a-key.md). The repeat still meets a setup that refuses the same command under another ID |
| `TestARushIsRationedAndWhatIsRefusedDoesNotRun` has two cases | Stricter. The new one is that of 5306b822, with the same load and demand |
| The breakage "a hub vouches for its copy by itself" | Finer again, as the eighth check proposed |
| The breakages "a few referees are enough to deny a freeze" and "a recovery ends with names that nobody was asked about" | They follow their lines. The first still lets one referee do |
| `decideOn`, the fakes of a group, the replicas' harness, the golden messages | They follow a changed signature or format. The harness puts each proxy in a region of its own |

`audit/PROMISES.md` is unchanged. In `docs/guarantees.md`:

| Promise | Verdict |
|---|---|
| Most proxies, from more than the holder's region, must confirm the time, and no longer half | Stronger, since it assumes less of the clocks. **Less available**, which is the recorded cost of ending a wrong answer ([bug 256](bugs/bug-256-half-the-referees-confirm-a-frozen-time.md)) |
| Bugs 67 and 103 are named beside bug 161, and a running proxy must not be cloned | Newly said there. Both bugs were open and known issues before, and this is no fix of them |
| "A late fetch brings no key back" names one more test | Stronger |

## A tenth check, from 91d6b2f to 1b9547f9
Again by somebody who wrote none of it: by reading, and by running the two breakages concerned. **One breakage was no longer caught in a whole cluster.** That was mended.

| Change | Verdict |
|---|---|
| The breakage "a procedure that was refused gets no trial" named a unit test in place of its story | **Less was shown.** The unit test catches it, but the story no longer did: without trials its call got through in the 29th of 60 rounds. The breakage now names `TestAProcedureThatDeletesSoonGetsATrial`, which is the same story with 8 rounds. The other two tests stay |
| `TestATrueLeaderThatGetsASecondCopyOfAnObjectIsReplaced` injects parcels 1 to 10, and not only the first | Justified: a lane ignores a number that it has had. The demand is the same, and the breakage is caught |
| `TestAWatchOutlivesAHubAndAHolder` loses the holder at six moments | Stricter. The first is the old test |
| The scenario `recover` reads the voters after its first reads, and not before | As strict: its fault, limits and checks are the same. That a change of voters made it fail at 91d6b2f has not been shown |

In `audit/PROMISES.md` only the results of the last run changed, and no promise or way of checking. `docs/guarantees.md` is unchanged.

## An eleventh check, from 1b9547f9 to da49e8e8
Again by somebody who wrote none of it: by reading, by running the changed breakage, and by running the clients' tests with the undone fix of bug 252 put back. No test is less strict.

| Change | Verdict |
|---|---|
| `TestAProcedureCanDeleteBesideCallsThatAreRefused` shares its story with the new `TestAProcedureThatDeletesSoonGetsATrial` | As strict: it has the same load and 60 rounds. The new one allows 8 |
| The breakage "a procedure that was refused gets no trial" names that story | Stricter. It breaks the same line, and is caught in a whole cluster again. The unit test still runs |
| The Python and TypeScript tests of [bug 252](bugs/bug-252-copies-share-a-slow-link.md) are back | Their steps and bounds are those that were deleted. They show the bug now, and pass with the undone fix. Any other outcome than the bug's fails them. As with `knownbug.MayFail`, a pass is no error, so their marks must be taken off by hand |
| New tests of [bug 263](bugs/bug-263-large-put-fails-with-a-silent-region.md) in all three clients | Stricter. Each fails with the undone fix |
| TypeScript's test of bug 263 shares its proxies' script with that of bug 270 | As strict: five silent proxies, and the same body and timeout |

## The scenario `recover`, at 8030be6f
By somebody who did not write the change, and by reading only. It is as strict as before.

| Change | Verdict |
|---|---|
| It chooses its shelf only once the voters have stood for 10 s | Justified: three proxies that are no longer its voters strand nothing, and the checks then blamed a cluster that was right. The cut, the second after the last write, the 12 s, the 2.5 s and every check are the same. The cut now meets a cluster that is at least 10 s older, so it no longer falls into a change of voters by chance. The scenario could not judge that case |
| It gives no verdict if the voters keep changing for 90 s, or change before the cut | That is no pass: its rows are then `not tried`, and the program exits with 2. Both conditions come before the fault, so they cannot hide what follows it |
| `full-setup` shares its loop as `fillSetup` | The same steps and bound |

## Python's test of bug 282
The tester of that fix, who wrote neither it nor the test, proposed the change.

| Change | Verdict |
|---|---|
| `test_a_write_returns_to_a_proxy_that_failed_at_once_before_it_has_tried_all_silent_ones` no longer shortens `AVOID_FOR` to 0.5 s | As strict: it has the same proxies and timeout, and still fails on the client of da49e8e8. The patch also shrank a step of loss to 0.25 s, so a first answer that a busy machine held up for that long counted as silence, and the test failed |
| The three other tests that patch `AVOID_FOR` are unchanged | They need the patch, and none needs a failure to be prompt. Each passes with its proxies' answers held up |

## From 408db632 to 748da103
By somebody who wrote none of it: by reading, and by running the breakages about floods and tiny objects, which are all caught.
No existing test lost a check. Limits, timing, workloads and seeds are the same, but for what is recorded here and in the two sections before. `docs/guarantees.md` is unchanged.

| Change | Verdict |
|---|---|
| The tests of [bug 252](bugs/bug-252-copies-share-a-slow-link.md) share their steps with new controls, in all three clients | Stricter. The expected failures have the same URLs, sizes and timeouts |
| TypeScript's `behindSilentProxies` also answers a watch | As strict: a write gets the same answer |
| `suspects.has` is `suspects.Has`, in one test and one breakage | A new name only |
| The transport's test cluster takes a logger | As strict |
| The breakage "a flood from many addresses pushes a member's handshake out" follows the fix of bug 299 | As strict: it still takes away all of an address's past |
| `TestAStrangersLargeCertificateIsNotKept` is unchanged, but the fix of bug 298 refuses its certificate for its URIs | **It covers less.** It passes without the limit of 4 KiB, and so do the tests of package `pki` |
| `TestAFloodFromAMembersNetworkDoesNotEvictIt` has two cases | As strict or stricter: the flood from one address now meets a member that is not yet known, and a known one meets 256 addresses |
| The golden files have layout 4 | As [a change of format](../CONTRIBUTING.md#a-change-of-format) asks. The digest of layout 3 stays |
| `audit/PROMISES.md` | No promise is reworded or dropped. Six rows name more scenarios |

**These promises became weaker.** None of these sentences is a fix.

| Where | What is weaker |
|---|---|
| README, bug 289; `docs/recovery.md` | Proxies that `recover-atlas` named were to exit when the cut ends. Now both sides may run on and answer wrongly, and the operator must keep the named ones from starting. The bug is open and has its expected failure |
| README, bug 191 | It now covers joins at the peer port, from hundreds of addresses. That has an expected failure too |
| README, bug 252 | The fix of bug 278 widened it: puts of 96 and 105 kB that succeeded end as unknown. That is now [bug 294](bugs/bug-294-more-copies-on-a-slow-link.md), with an attempt and a test of its own |
| `docs/recovery.md`, `incomplete` | After a lost successor, an absent name may be in no list, and `lost` may have names that lost nothing. The report says so, where it used to be silent ([bug 300](bugs/bug-300-a-lost-successor-takes-its-report-along.md)). What is left has no known issue and no expected failure |
| `docs/recovery.md`, the time of a recovery | "About 20 seconds" is now minutes for a large shelf, as [bug 254](bugs/bug-254-recovering-a-large-shelf.md) had found |
| `docs/callers.md` | `issuer add` may be refused if the issuers change during its fetch |
| `--tls-name` | A proxy with over 6 KiB of hosts no longer starts ([bug 298](bugs/bug-298-many-tls-names-break-links.md)) |

## A home's room
| Test or promise | Change |
|---|---|
| `TestAHomeThatReturnsWithLessMemoryWaitsForRoom` | Its steps and demands are the same. It is expected to fail ([bug 305](bugs/bug-305-a-home-returns-with-less-memory.md)), since its part of a fix caused [bug 303](bugs/bug-303-a-home-never-gets-its-shelf.md) and was undone |
| `docs/operations.md`, room | It no longer says that a proxy returns to its shelf only with room, which came with that part |

## From 748da103 to cad86041
By somebody who wrote none of it: by reading, and by running the Go tests of bugs 252, 293, 294, 303, 304 and 305. The three that are expected to fail show their symptoms.
No limit, timing, workload or seed has changed, nor any breakage, `audit/PROMISES.md` or `docs/guarantees.md`. One test no longer has to pass.

| Change | Verdict |
|---|---|
| `TestAHomeThatReturnsWithLessMemoryWaitsForRoom` is expected to fail | **It guards less,** as the section before says. Its steps are the same, but it now ends before its put and the home's return. It stands, since the fix that it tested caused a worse bug and was undone |
| `sharedLink` takes the time of a transfer | As strict: the tests of bug 252 keep their 7 s |
| `beating` and `streams` in Go, and `expectReturn` in TypeScript, can stall | As strict: only the new tests ask for that |
| `TestAChainMayNotBeLargeInOtherWays` is new | It tests the limit of 4 KiB, which `TestAStrangersLargeCertificateIsNotKept` had ceased to cover |
| `docs/operations.md` and the README on a home's room | **A weaker promise,** and no fix: [bug 305](bugs/bug-305-a-home-returns-with-less-memory.md) is open, with a failed attempt and an expected failure |
| The README names [bug 294](bugs/bug-294-more-copies-on-a-slow-link.md) | No further weakening. It has a failed attempt, an expected failure and a control |
| [Bug 69](bugs/bug-69-retry-after-a-recovery.md) records that `TestRecoveryUnderLoad` misses its limit by 30 s with `-recovery.first 31492013` | The test is not eased, but **that seed fails,** and is recorded only as a cost. It has no expected failure. The seeds that run by default are 1 to 6 |

## Python's expected failure
| Test | Change |
|---|---|
| The Python test of [bug 252](bugs/bug-252-copies-share-a-slow-link.md) | It reported a skip, and is now an `expectedFailure`, so a pass is an error. Its URLs, sizes and timeouts are the same. To keep luck out, five puts in a row must get through, and the link's 0.5 s pass in 50 steps. A failure of the control, or any outcome but "unknown", is still a real one |

Checked by somebody who did not write it, by reading and beside 40 busy loops on one core.

| Question | Verdict |
|---|---|
| Is it as strict? | Yes. It demands five puts where it demanded one, and the control is the same |
| Can it pass by luck? | **It could.** On a starved core the copies bunch, and the last of a bunch ends before the next begins: 6 puts of 25 got through. So now a copy must also find the link empty, which demands more of the client. Then none of 32 got through |
| Can it fail falsely? | The 50 steps took at most 1.6 s, and the control allows 2.5 s for each attempt. By reading, the time can run out while no copy is open, which is a refusal and was an error. With the link's own code, `too_slow`, that now counts as the bug |

## TypeScript's prompt failure
| Test | Change |
|---|---|
| "a write returns to a proxy that failed at once before it has tried all silent ones" | Its text is the same. It runs after the other tests of its file, and not beside them. Their start and the first loading of `fetch` delayed its 503, which the client rightly took for silence from 2.5 s on. Beside 40 busy loops on one core, that 503 took 4.6 and 6.2 s, and now 0.4 and 1.5 s |

## An issuer's listing
| Test | Change |
|---|---|
| `TestRegisteringAnIssuer` | The listing of a discovered issuer has the URL of its configuration, where it had that of its keys ([bug 333](bugs/bug-333-an-issuer-moves-its-keys.md)). The key that was found is demanded as before |

## From 2780331b to 481267e9
By somebody who wrote none of it, by reading alone. Python's test of bug 252 is judged above. No seed has changed, and no test has ceased to have to pass.

| Change | Verdict |
|---|---|
| `time-waiters` | Stricter in most ways: the objects begin at different holders, a round with callers at each comes first, a write that is served after the limit no longer counts, and there is no verdict unless calls waited. The callers of a round were to stay for 16 s, which the review found easier, so they stay for 25 s as before |
| `joins-after-recovery` | It keeps every check, and adds that a stranded shelf gains no voter. Four proxies join where two did, and there is no verdict unless they join in time. They start just after `recover-atlas`, so the review missed proxies that are already asking during it. The old scenario was therefore put back, as `joins-during-recovery` |
| `unreadPipe` | As strict: the stalled pipe is full as before. The closed one is now filled first, and a write to it fails all the same |
| `TestAHomeThatReturnsWithLessMemoryWaitsForRoom` | Stricter: the same steps, and it must pass again |
| TypeScript's prompt failure | As strict: its text, limits and ten URLs are the same. It only runs alone |
| `door` in the tests of `pki`, and `LogTo` in the rig | As strict: only new tests set `cutOff` or `LogTo` |
| `audit/PROMISES.md`, the breakages | Rows, scenarios and breakages were only added |

**These promises became weaker.** None of these sentences is a fix.

| Where | What is weaker |
|---|---|
| `docs/operations.md`, join tokens | While half of the roll is silent, one is confirmed without most proxies, and a recovery of the atlas may lose it. That is the cost of the fix of [bug 326](bugs/bug-326-no-join-token-after-a-large-region.md) |
| `docs/recovery.md`, `inherited_from` | Old objects may be lost and in no list. The report now says so ([bug 321](bugs/bug-321-old-objects-in-no-list.md)) |
| README, bugs 310, 311, 313 and 329 | They are open, and each has an expected failure |

## From 481267e9 to 14fcdd95
By somebody who wrote none of it, by reading alone.

| Change | Verdict |
|---|---|
| `TestRegisteringAnIssuer` | As strict: the list must show the URL of the configuration, where it showed that of the keys. The key must still be found, and the limits are the same |
| The comment of `Watch` in Go | **A weaker promise:** late heartbeats alone do not make keys stale. The code is the same |
| `docs/recovery.md`, `rebuilt_buckets` | **A weaker promise:** the operator must also look for objects that had moved to the lost shelf |

## The simulator and a recovery's survivors
Somebody who did not write these two changes, or that of `TestRegisteringAnIssuer`, has read each and found it as strict.

| Test | Change |
|---|---|
| The operator of the recovery trials | It removes, by force, a survivor that was destroyed after the recovery began. The recovery no longer gives one up by itself ([bug 340](bugs/bug-340-a-survivor-restarts-during-its-recovery.md)). Faults, seeds and limits are the same |
| The checker of disks | It no longer takes a shelf's fewest voters from the plan of an ended shelf, whose voters are now its survivors. That would have asked for fewer disks |

The wait for survivors also hid the breakage "a shelf is recovered without a frozen voter or the operator's word" from `TestRecoveryWaitsForAVoterThatItCanFreeze`. That test is unchanged.
The breakage now names a new one, `TestAShelfWhoseLastSurvivorIsRemovedStaysUnfenced`, in which only the fence holds the recovery back.

## The two rounds of `time-waiters`
With callers that stay for 25 s, the scenario's calls did not wait through both rounds, so it gave no verdict. Each round is now a scenario with its own cluster, and with the same demands.
Somebody who did not write it found it at least as strict as at 2780331, and likewise the breakage of the fence. One timing differs from then: the callers begin 3 s after the clock has stepped, and not at once.

## The race detector's timeout
On a busy machine `internal/sim` passed under the race detector in 1,197 s, where `go test` allowed a package 1,200. That allowance is now 40 minutes. No test's own limits change: the simulator's are in simulated time.
The pinned seed of bug 313 is left out of race builds, like that of bug 345. `make test-all` runs both.

## From 1261a67a on
Each verdict is by somebody who did not write the change, and mostly by reading. "Same" means that the test keeps its name. Tests that only lost a `knownbug` mark, gained a demand or followed a signature are not listed.

**These remain weaker.**

| What | What is no longer checked |
|---|---|
| The simulator's operator, `confirmForLostWitnesses` | It confirms disks when restarted voters wait for any dead or wiped proxy. So random seeds cannot see a wait for a proxy that should have been excused, and only `TestRestartedVotersWaitForNoProxyThatWasSilentBefore` can. It also hides the new wait of three voters that restart beside an unrelated death |
| `TestAfterAPowerCutTheAtlasSpeaksForAMissingProxy` | Resuming without an operator while a proxy is missing. That promise was given up for [bug 3](bugs/bug-03-outdated-voters.md) |
| Six tests that now run at cluster version 1 | `TestTheOnlyProxyThatIsUpDoesNotVouchForItsOwnOldDisk` has no counterpart at version 2, nor has the leaving proxy of `TestTheAtlasIsRecoveredByTwoProxiesThatAreUp` |
| The three tests of bug 300 | After `recover-atlas`, what had moved from a successor in doubt is in no list. The report says `incomplete` |
| `TestAWatchAtAProxyThatWasFrozenSaysStaleAtOnce`, `frozen-wall-watch` | With both clocks frozen they judge the watcher's lease, and not the proxy's own `stale` |
| The clients' tests of an idle client's epoch | They idle for ten minutes, where they first had 10 s. A client that heard less long ago may get one 410 after a recovery |
| The clients' scripted proxies | They give `sure_for`. A proxy of the first release does not, so most of its refusals of a write are now "unknown" |
| The lab's `held_back` | It leaves out a whole wait in line for a proxy that fell silent. Latencies still count it |
| `TestRecoveryStopsExpectingAParcelThatWillNeverCome` | It allows one second more, since the shelf now learns from the published report |
| `TestUpgradeUnderLoadAndBackFailsNoOperation` | A restore into a cluster that was raised from version 1 |

### Old disks and one cluster (bugs 3, 289, 390)
| Old | New | Why | Verdict |
|---|---|---|---|
| `TestAfterAPowerCutTheAtlasSpeaksForAMissingProxy` | `TestAfterAPowerCutTheStatusLeadsOutOfTheWaitForAMissingProxy` | It demanded bug 3 | As strict on safety; see above |
| `TestWitnessesAllowForAsManyOldDisksAsAShelfOutvotes` | `TestWitnessesAllowForAnyNumberOfOldDisks` | Only all proxies suffice | Stricter |
| `TestAProxyReturnsWithItsOwnAnOldOrAnEmptyDisk` | same, and two `TestAnOutlivedDisk…` | A copy from before a wipe now returns | Stricter |
| `confirmForTheLost` | also `confirmForLostWitnesses` | Seeds 144, 153 and 182 demanded bug 3 | Weaker |
| `TestOneOfTwoSidesThatRemovedEachOtherExits` | `TestOnlyTheSideWithMostOfTheRollGoesOn`, `TestTwoRecoveriesAtOnceThatGiveEachOtherUpEndInOneCluster` | An expected failure that began from a split | Stricter |
| `TestNoShelfIsRecoveredBesideASecondCluster` | same at version 1, and `TestAMinorityGoesOnOnlyAsANewCluster` | A minority is refused earlier | Had been removed, and is back |
| `TestAMinorityConfirmsNoLossOfRightsHoweverLongItIsCutOff` | same | A minority removes nobody | Stricter |
| `TestTheStatusLeadsOutOfAWaitForMostProxies` | same | Eight of fifteen return, since five cannot go on | As strict |
| `TestAMinorityIsWarnedBeforeItIsAdvisedToRecoverTheAtlas`, `TestTheOnlyProxyThatIsUp…`, `TestTheAtlasIsRecoveredByTwo…`, `TestAShelfThatWasLostWithTheAtlasKeepsItsTrueVoters`, `TestARegionThatHadHalfOfTheProxiesCanBeReplaced`, `TestAnAtlasThatHasLostMostProxies…` | same, at version 1 | A minority must go on in them | As strict there; see above |
| `joins-after-recovery`, `joins-during-recovery` | same, on 15 proxies | Two of six cannot recover the atlas | No longer proved the joins; mended |

### Permits, revocations and watches (bugs 34, 67, 103, 161)
| Old | New | Why | Verdict |
|---|---|---|---|
| `TestShelvesThatAreCutOffFromTheAtlasStopBeforeTheyAreRecovered` | `TestAMinorityGivesUpNoShelf`, `TestARecoveryWaitsUntilMostProxiesKnowOfTheLoss` | Two copies are excluded from the other end | Stricter |
| `TestShelvesThatStoppedWithTheAtlasResumeWhenItIsRecovered`, `TestAPermitThatDoesNotArriveIsNamed` | same | They also withhold pongs, the new source of permits | As strict |
| `TestAnAtlasWithoutAQuorumIsNamedAndCured` | same | `no_permit` is no longer a cause | As strict |
| `TestARestartAfterARegionIsLostIsForetoldNamedAndCured` | same, and `TestWithHalfOfTheProxiesDownAllStopsAsForetold` | Not every shelf stops, so its key is on one that does | Had lost a comparison; mended |
| `TestTheCommandThatStatusPrintsBringsWritesBack` | same | It demanded bug 34 | Had lost `fletch_ready 0`; mended in the API's tests |
| Four stories, two `TestARevokedAdminToken…`, `restart-regions-token` and its kin, `revoked-admin` | same | Their set-ups revoke beside stranded shelves, and take "in force" | As strict: that comes no later than the old success, and other tests demand the confirmation |
| `ask-again` | same, on 15 proxies, with longer pauses | Half of the proxies now refuse, so a stranded shelf gives its "unknown" | As strict; an endpoint's removal is tried only as a refusal |
| `TestAWriteThatHasRunIsNotRefusedForAnothersAttempt` | same | It picks messages by ID | As strict |
| `TestAProxyThatWasFrozenDoesNotMakeAWatchBeyondItLive`, `TestLateMessagesKeepNoStreamLive`, and five tests of freezes and cuts | same | The gate hid eleven breakages from them | Stricter, with the same times |
| `TestAWatchAtAProxyThatWasFrozenSaysStaleAtOnce`, `frozen-*watch` | same | No proxy can notice a freeze of both clocks | Stricter in the other cases, with its 5 s split in two; see above |
| The Go client's mock `beating`; lab/watchers | same | Heartbeats grant leases | As strict |

### Recovery (bugs 69, 313, 329, 345, 410 to 417)
| Old | New | Why | Verdict |
|---|---|---|---|
| `TestAnIDFromClocksThatAreAheadWaitsUntilItsDateIsSaved` | `TestARecoveryWaitsForNoClock` | Epochs replace saved dates | As strict |
| `TestAnIDDoesNotRunAgainThoughTheGrantorThatSavedItsDateWasRecovered` | `TestAnIDOfALaterEpochDoesNotRunAgainAfterTheNextRecovery` | The same | As strict |
| `TestANewDateIsReportedAtOnce`, `TestAPermitKeepsTheDatesThatWereSavedLast`, `TestARecoveryShutsOutTheDatesThatItIsTold` | `TestNoShelfRunsAnIDOfAnEpochThatItHasNotReached`, `TestTheEpochRisesThoughLossesAreForgotten` | The same | Rightly removed |
| `TestAnIDDoesNotRunAgainThoughAllVotersAreLost`, `TestAnIDDatedAheadDoesNotRunAgainAfterARecovery` | same, with one case each | Their second cases withheld dates | As strict |
| `TestAnIDDoesNotRunAgainAfterARecoveryThoughTheLostShelfsClocksWereAhead`, id_runs_twice.py | same | They retry only once the date is acceptable | Stricter |
| The simulator's checker | same | Wrong clocks excuse no ID | Stricter |
| `TestARecoveryGetsOnThoughItsTermsAreShort` | same, as a story | It used the old coordinator's fields | Stricter |
| `TestWhatALostSuccessorRevivedIsReported`, `TestAnAbsenceThatALostSuccessorLeftIsALoss`, `TestWhatNoLostSuccessorHadReachedIsRevived`, `lost-successor` | `TestASuccessorThatIsLostWithItsWholePlanLeavesNoTrace`, `TestNothingOfAPlanIsSeenUntilItIsApproved`, `TestWhatASuccessorInDoubtHasLeft`, and the same scenario | Nothing leaves a successor before its report | As strict, except after `recover-atlas` |
| Seven tests of rounds, watches and inventories, and `TestGoldenInventories` | `TestAPlanHasItsPropertiesWhateverSurvives`, `TestAnInventoryThatIsGoneCostsANewCut` | Rounds are gone | Rightly removed |
| Four tests of `decide` | `TestWhatLiveShelvesKnowDecidesAName`, and the test of properties | A new planner | Had lost the floor and the exact horizon; mended |
| `TestNothingIsRevivedUntilPermitsHaveRunOut`, `TestARecoveryWaitsForEveryLiveShelfAndSaysForWhich` | `TestARecoveryWaitsForEveryLiveShelfAndThenForItsPermits` | The controller waits now | As strict |
| The tests of bugs 254, 325, 327 and 344 | same, and `TestASurvivorThatDiesWhileItSendsIsNamed` | New types | Had lost half of 325; mended |
| `TestRecoveryOutlivesItsLeaders`, `TestASurvivorAnswersOnlyOnceItsFreezeIsOnDisk`, `TestWhatASuccessorHasRevivedIsCountedOnce` | same | New messages, and a hidden successor | As strict |
| `TestAShelfThatIsLostMeanwhileJoinsTheRecovery` (new) | `TestAShelfThatIsLostMeanwhileLeavesAWholePlanAlone` | To discard a whole plan can lose data | As strict: both reports are exact, and both shelves must take writes |
| `TestAVoterThatReturnsHoldsAPlanUpUntilItHasToldItsLog` (new) | same | An approval may be taken, but the plan must wait and name the voter | As strict: the newer value must still win |
| `TestABetterLogCountsThoughAPlanInDoubtHasTheOnlyCopyOfAnotherShelf` (new, an expected failure) | `TestAPlanIsHeldIfAPlanInDoubtHidesABetterLog`, `TestAPlanNamesTheLogsThatAPlanInDoubtWasMadeFrom` | The plan is held for the operator, and not merged | Judged only by its author: no write is lost without the operator's word, but the better log is used only once the other survivor returns |

### Clients and the API (bugs 350 to 356)
| Old | New | Why | Verdict |
|---|---|---|---|
| The API tests' `head` and `readReply`, their fake's receipts, `TestBadInputNeverReachesTheCore`, `TestAWatchMayHaveTheMostKeysOfTheGreatestLength`, `TestARollbackFromAnotherVersionChangesNothing`, `TestEveryActOfAnAdminIsLoggedOnceWithHerName`, `TestAForgedTokenPaysForEachValueInIt` | same | New limits, and a new rule for resent requests | As strict at the new limits |
| Scripted proxies | same | They give `sure_for` and `versions` | As strict for today's proxies; see above |
| `TestIDsHaveTheEpochAndOnlyAFreshOwnOneIsRenewed` and its twins (new) | epoch_test.go, epoch.test.ts, test_epoch.py | It demanded bug 356 | Stricter |
| Scripted tests of a write's attempts | same, with clients that know the epoch | A new client reads first | **Had hidden a fault:** a new client's write no longer got past six silent proxies. The three clients are mended, and `TestAFirstWriteGoesToTheProxyThatToldTheEpoch` and its twins use new ones |
| `startRelay`, `sharedLink`, the scenario `cli`, the browser's relay, and the fakes of allot and the command line | same | They let the read of the epoch pass | As strict: each fault still hits the write, which it would otherwise miss |
| `TestTheShippedBalancersKeepRefusals…` (new) | same | Its write has an ID | As strict: the write meets the refusal again |
| The tests of an idle client (new) | same | Ten minutes for 10 s, so that no checkout pays for the read | They follow a weaker promise. Nothing runs twice |

### The rest
| Old | New | Why | Verdict |
|---|---|---|---|
| `TestAFollowUpThatKillsOrHangsItsHolderEndsAsFailed` | same | A proxy that still hung when the follow-up was given up was never started again. That is bug 33, and failed 3 of 32 runs at 1261a67a and 3 of 9 since | As strict on its promise: the limit on deaths also covers the last, and every proxy must answer. It may wait 90 s more for that. Bug 33 keeps its own tests |
| `TestTheStatusTellsOfFullMemoryAfterTheLastRefusal` (new) | same | It fills memory again if logs have shrunk | As strict: the warning must be there as the refusals end |
| `TestGoldenFilesChangeOnlyWithTheLayout` | `TestTheDraftChangesWithEveryChangeOfFormat`, `TestTheFirstReleaseStaysAsItWas` | It skips after a release | As strict |
| `TestGoldenDataFoldersStillServe`, `TestGoldenLogsGiveTheSameStates`, `TestUpgradeByTheRecipeLeavesTheOldGoldenFilesAlone` | same | Version 1 is released | Stricter, or as strict. Kinds of change with `since` need no kept log |
| `TestUpgradeUnderLoadAndBackFailsNoOperation` | same, and `TestUpgradeToTheNextReleaseFailsNoOperation` | It starts from the real release | Stricter, but see above |
| `TestTheLastReleasesCommandLineWorksNewProxies` (new) | same | It polls a listing that may miss a follow-up | Sound |
| `TestCIRunsTestAll` | `TestCIRunsEveryTest`, `TestCIRunsEveryTargetThatChecksSomething` | It looked for one word | Stricter |
| The API's tests, `TestEveryBreakageStillApplies`, the documents' `files` | same | The package was split, and the table of rules is printed on demand | As strict. Three rewritten breakages of the API were not judged |
| The storefront's Go tests | storefront_test.star | `fletch test` replaces their stand-in for a cluster | Stricter, but timers are counted after her calls only |
| Tests of the shop and the lab | same, naming the plain shop | The default shop now has timers | As strict. The timed shop has fewer tests |
| The browsers' `click`, `TestCompileErrors`, the lab's fake and its comparison of a backup | same | They follow the product | As strict |
| `TestMostProxiesWithAnOldAtlasRefuseNoGoodTokenAndRollNothingBack` | same, at each version | At version 2 a minority refuses the deploy of its set-up | A second opinion found that its first form skipped the search of the logs for crashes, and took a refused token at version 1 too. Both are put back. At 2 a refused deploy must have had no effect |
| `TestARecoveryThatIsReviewedRevivesNothingUntilItIsApproved` (new) | same | It took the status's advice before the second shelf was stranded | Only its set-up waits sooner |
| `TestAllFormerVotersTogetherDoNotOutvoteThePresentOnes`, `TestARetiredShelfDoesNotComeBackWithItsDisks` | same, at each version | Witnesses hid two breakages from them | Stricter |

## From 6a6b18be on
Each verdict is by somebody who did not write the change, by reading alone, up to bce6f256. Tests that only lost a `knownbug` mark, gained a demand or followed a signature are not listed.

Three changes came later, and nobody else has checked them. `TestSlowRelayIsReplaced` again slows its relay by 100 ms, which a changed constant had made 60.
`TestHoldingBackSparesRefusalsAndCostsNoAnswers` runs on one thread, since Go's runtime once crashed in it. The simulated sale judges "sold out" by the version of the block that the outcome names, and not by the order of commits.
A rejection on its cart's shelf takes its place at its read. Seed 61 with `--buyers 150` had a release commit between the two.

**These are weaker.**

| What | What is no longer checked |
|---|---|
| The simulator's `rushAllowance`, and `TestAHolderWhoseDiskIsStuckHandsOverWhileProxiesLeave` (an expected failure, removed) | That a seed with a rush and lowered thresholds finishes in 90 s. It gets up to 133 s more with nine proxies, even if the room for waiters is not among those lowered, as long as ten operations finish each second. No test runs the seed of bug 373 |
| The simulator's operator, `confirmForLostWitnesses` | A sure candidate's needless wait for a lost witness. The operator now ends that too, as the status advises |
| `TestRoundsAreSpacedOnlyUnderAHeavyLoad` | The size of the full gap, which rose from 4 ms to 12 and is now compared with its own constant, and that it comes within a second. It gets 20 windows, which is 6 s |
| `TestAShelfAndAnObjectHaveRoomForOnlySoMany`, `TestACallOnAFullShelfCanRunThoughItMakesTwoOthers` | One limit for calls and messages together, and that a call may always run. One that sends to a full endpoint is now refused, as `TestEachEndpointHasItsOwnQuota` demands |
| `TestAWriteAlongAnOldArrowToAStrandedObjectIsUnknownOnceAndThenRefused` (was an expected failure) | That the first try is refused. The argument of bug 43 is sound, but shows a price, not an impossibility |
| `TestWithoutRefereesACallWaitsUntilTheClocksAgree` (was an expected failure) | That the call runs while a clock is ahead. The argument of bug 224 is sound: the two cases cannot be told apart |
| `TestAThirdRegionWritesObjectsFromBothSidesOfACut` (was an expected failure) | A cut with no detour. The simulator imitates the detour, so only the tests of the transport and of real networks reach the fix |
| `TestAWaitForTheThrottleEndsWithTheTimeout` (was an expected failure) | A new connection's first request |
| The two tests of a flood from ever new addresses (were expected failures) | A joiner is kept only through 63 later arrivals, not 200. With 512 places the clients' flood is silent; one with hellos gets 4,096 |
| `TestAFloodFromManyAddressesShutsNoNewcomerOut` | That a newcomer has a place at once. She may wait 2 s |
| `TestAHandshakeWaitsAtTheDoorUntilThereIsRoomOrItsTimeIsUp` | A refusal after 7.5 s. The limit rose from 5 s to 30 s, and is tried at 50 s |
| Three floods of new connections in strangers_processor_test.go | That they get under 0.9 cores of any machine. Two are held to that on two cores, and the usual curve to 1.73 of three. None runs on four or more |
| `TestAUserCanWatchOnlySoManyAbsentKeys`, `TestAWatchMayHave64KeysOfTheGreatestLength` | A user may watch 512 absent keys, not 64. The most keys no longer fit at the greatest length |
| `TestASilentHolderGetsOnlyProbesButNeverNone` | That what a silent holder gets shrinks to one. The rule has changed |
| `TestAGuessIsUsedOnlyIfAllThatTheCallSawWasRight` | That a call is told the time of its turn. It may keep one from 100 ms before |

**These are as strict.**

| What | Why |
|---|---|
| `TestSpacingRoundsDoesNotLoseTheCoresAlarm` | Its core now asks for the gap that the burst used to cause. It also runs on one processor |
| `TestWorkTakesTime` | The same factors show that simulated work takes time. It times checkouts, and says nothing of reads any more |
| `TestNoPowerCutStopsTheStart`, `TestFrequentCollectionsGetMoreRoomWithinTheLimit`, `TestReadsOfADistantHotObjectPassItsFullHoldersWindow` | The old cases stay, beside new ones |
| The simulator's measure of a freeze | It is taken off a true time, and is now one itself |
| The simulator's history and `judgeShortage`, `TestGoldenDigests` | They follow found keys. Version 1's golden files are unchanged |
| Four stories of the check of the time | Their clients backdate, so they still reach the voters' check, with the same limits |
| `TestAnEchoFromBeforeARestartIsNotBelieved`, `TestALeaseAfterAFreezeRestsOnNoStampFromBefore` (new), `TestACrowdAtTheThrottleDoesNotSilenceTheStreams` | Only their set-up follows the product |
| The other tests of strangers' places, and of watches that are refused | The same demands, at the new limits |
| The three clients' tests of slow links, and their scripted proxies | Shared scenarios move real bytes and count copies. A question about progress is no attempt |
| `TestThePageIsUpToDate` and the other tests of the figures | They leave out only what is no longer made or kept in the repository |
| Breakages whose source text has moved | They follow their code. That each is still caught was not tried |

## From 4e26e8ba on
Each change was read by somebody who had not made it. All others were as strict. **These no longer demand:**

| Test | No longer demands |
|---|---|
| `TestShortAudit`, now on the newer checker | Nothing any more. It deploys amid its faults again, holds every call to those deploys, and demands that a doctored copy of its own record fails |
| The lab's earliest time for a follow-up | That `ctx.now` lags by at most 0.5 s. It allows the promised 2 s ([why](runs/first-runs-of-the-target.md#where-the-lab-was-wrong)) |
| `TestAFullProxySellsFirstAndRefusesBrowsing` | That reads wait twice as long as checkouts at the median. They must at p99, and checkouts' median has a limit of its own |
| `TestABuyerIsAskedBackBeforeOthersAndBeforeSheGivesUp` | That buyers are asked back faster than others. Their own rate must be higher than it was |
| `TestABacklogIsAskedBackAsFastAsRequestsAreLetIn` | At most half the pace. The rule has changed |
| `TestWorkTakesTime` | Its ratios with cores that are 8 times slower. They are now 10 times |
| The lab's shoppers | A copy for an attempt that waits in the generator's own line. The wait counts, but a backlog gets less load, so compare programs only under one lab |
| The first audit, which is gone | Porcupine as a second checker, and rushes amid a split, a drain or wrong clocks |

Nobody else has read one more. The Python client's test of a fork in C now uses `os.fork`, and hides that from the client. The bare fork hung its child in 2 runs of 712, and `os.fork` in none of 732.
It hung inside `getaddrinfo`, probably on the interpreter's own lock, which the mock proxy's thread was awaiting at the fork. A pause before the fork made it worse.

## From c2f9748c on
This goes up to d5a93777. Somebody who had not made them read the changes in both tables, except where a row says otherwise. Tests that only gained a demand or followed a signature are not listed.

**These are weaker.**

| Test | No longer demands | Why |
|---|---|---|
| `TestProxiesThatCannotCatchUpAskEverybodyLessAndLess` (was the expected failure of bug 862) | At most two pings in 10 s for each pair of 40 proxies. That limit now holds only for the growth from 40 to 80 proxies. The total may be 16 for each pair, and is about 14, where it was 77. `-short` skips the test | The pings to the atlas's five voters alone made six for each pair. It now also demands that all are ready 5 s after the fault |
| `TestEachPrioritysQuotaFollowsTheLengthOfPolls`, `TestALowerPrioritysQuotaShrinksFirst` | That low priority gives way before normal outside a rush. Their steps and bounds are the same, but are played in a rush | [The rule has changed](the-cliff.md). `TestAStallOfABusyProxyRefusesNobody` demands the new one |
| `TestBuyersPassBrowsersAtTheDoor` | That browsers give way at polls of 40 ms. Its polls take 60 | That is still twice low priority's limit, which rose from 20 ms to 30 |
| `TestFrequentCollectionsGetMoreRoomWithinTheLimit` | That a heap which is already rushed loses its extra room when it grows fast. It now demands the opposite | [The rule has changed](the-cliff.md). One that is not yet rushed still gets no such room |

**These are as strict, or stricter.**

| Test | Change |
|---|---|
| `TestHeadsInWholeRecordsLeaveAProxyToItsClients` | The mark of [bug 864](bugs/bug-864-large-heads-exceed-their-share.md), which let it fail, is gone. Its limit of 0.9 processors is unchanged |
| The tests of bugs 701 and 860 | Their marks are gone too |
| `TestMergedSetsAreExposedIfEitherWas`, `TestSetsThatMergeStayExposed`, `TestACourierGetsItsBatchOnlyOnceItCompletesTheQuorum` | They make the same demands of objects' histories, since the table of sets is gone |
| `TestAReceiptIsFoundWhileItsSpillHasYetToCommit` | It had ceased to reach a spill, and both its breakages survived. Its large writes now commit before the stall |
| `TestAProcedureThatDeletesSoonGetsATrial`, `TestAProcedureCanDeleteBesideCallsThatAreRefused` | All proxies are full, where one follower was for under a second. A call that frees nothing must still be refused at the end |
| `TestShortAudit`, and the audit's load | It deploys amid its faults, and doctors its record. Half of all attempts have `Fletch-Sent`. Judged only by their authors |
| The audit's scenario `feed` | Its checks judge the record, and also demand each change once, as it was acknowledged. The copy is compared with the record's last reading, and not with fresh reads. Judged only by its author |
| The tests of held plans | With its survivor given up, a held plan must now end with both logs' writes, where the better log had to go ([bug 417](bugs/bug-417-a-plan-in-doubt-hides-a-better-log.md)). A plan names the best log of each shelf. `TestAPlanIsHeldIfAPlanInDoubtHidesABetterLog` now doctors the plan's sources as a planner of format 2 would name them, and has lost its case that gave up the better log |
| `TestRealRestoredVotersStopAndSayWhy` | It starts over with a new cluster if its origin has become a voter, and the new value is served. It still passes only on a shelf that stops and says why ([bug 1281](bugs/bug-1281-a-tests-witness-becomes-a-voter.md)). Judged only by its author |

## After 4fe11fcb
A tester who had not made the change read each of these.

| Test | Change | Verdict |
|---|---|---|
| `TestABadNetworkStopsNothing` | One large write crosses the way that loses large packets. Without it, half of the runs met no fault, and failed for want of a warning | as strict |
| `TestRealRestoredVotersStopAndSayWhy` | It starts over if its witness has become a voter | as strict |
| `TestUpgradeUnderLoadAndBackFailsNoOperation` | An old program advises only the version after its own | as strict |
| The tests of a full disk, of a recovery's gap and of reverts in feeds; the simulator's checkpoints | They follow the new rules. Some had started before their feed | as strict, or stricter |
| The tests of an empty list of keys, and of an erasure's wait | Each had lost a check, which is back | as strict |
| The tests of forgotten commands | 1,100 commands for 300, since the atlas remembers more | as strict |
| `TestUpgradesUnderFaults` | Its 8 seeds and its guard, for each of two versions | broader |
| `TestSpeculationCostsOnlyTime` | 8 seeds for 4 | as strict on answers, looser on whether anything ran ahead |
| `TestTheCrewAnswersAsTheServerDoes` | A connection's first request takes a new way | as strict: all four ways are compared |
| `TestLongRequestsThatNeverEndKeepNoWatchOut` | Another probe | one of its three checks can no longer fail |
| The stories of held plans | The better log's value must win | stricter, but version 2 has lost one case |
| `TestAnOldDiskBringsBackNoValueWhoseDeleteFeedsHadDropped` | It runs `fletch erase` on real processes, where it had erased through version 0 itself | as strict for this release's command. That of 4fe11fcb still erases through 0, so the former test is back, for [bug 1545](bugs/bug-1545-an-old-command-erases-through-no-version.md) |
| `TestAStopOfAllProxiesCountsTowardAFeedsKeep` | It tells one proxy how long it was stopped. A short stop under fast clocks must drop nothing | stricter, but no test shows that the server hands its file's time to the core |
| `TestARecordThatItsFeedHasDroppedIsOwedNoLonger` | Keepers reply, at version 3. The record must be owed until it expires | stricter, but only for version 3 |
| `TestTheLedgerAndTheQuestionsKeepTheirForm` | A reply has `clear_of` | as strict |
| `TestAFullProxySellsFirstAndRefusesBrowsing` | It allows 605 ms for 440 | looser. The old limit stays as the expected failure of [bug 1352](bugs/bug-1352-checkouts-wait-longer-at-full-proxies.md) |
| `TestASaleWithAllotmentsIsLocalUntilItSellsOut` | At version 3, with two proxies in a region as before, a hold may take 2.5 regional round trips, for 1.5 | looser there, for the same cost. As strict at version 2, and in a new case with three proxies |
| `TestAReplicaOfAForgottenTermSetsItsLogAsideBeforeASnapshot` | It is no longer expected to fail, and its disk now has a trace of the commit | the same demand in an easier case, which is that of a real proxy a second after the write. The case without a trace is neither mended nor tested |
| `TestDamageBeforeTheLastWriteIsNoTornEnd` | Its count says 0, where it was removed | as strict, and still fails for its breakage. Unchanged, it could no longer have failed |
| The audit's `three-old-disks` | It also demands `old_disks` in the status | stricter |
| `TestAPowerCutThatErasesOneRegion` | Its expected failure "ends by itself" has given way to a pair of runs that must both wait | no longer demands an end without an operator, rightly: the pair is a bound. Its other case is as strict |
| `TestAPowerCutEndsByItselfThoughTwoDisksAreOlderThanTheirShelf` | This expected failure is gone | weaker. Its bound needs a third old disk, one more than five voters outvote. That the wait gives no old value, and ends with `confirm-disk`, is still tested |
| The stories' `obey`, and the filter in `TestTheStatusLeadsOutOfEveryWaitForUnsureVoters` | They take a command with several names | as strict: no old disk is confirmed, and such a command must succeed |
| `TestARevokedAdminTokenConfirmsNoDiskThroughProxiesThatWereCutOff` | Another proxy's name now works in a folder, and an unknown one must fail | as strict on the token. A folder no longer guards against a wrong name, by design |
| The tests of bug 1308 | One story replaces two | stricter: both writes must be refused, and in time |
| `TestAKeyIsSoughtBeforeItsRequestIsRefusedInALongOutage` | A story of 40 proxies replaces a unit test | stricter on the outcome, since each read must succeed. It tries 30 keys after 30 s, where it tried 1,200 over a minute |
| The lab's ledger of follow-ups | It skips the later rounds of a job that only reads | as strict for every call that it followed before. Those rounds of `allot.watch_prices` go unchecked |
| The requests of the lab and of the audit | They have `Fletch-No-Resend`, which is true of them | as strict: their 503 and 429 are still held to `refused` |
| `TestNoBuiltinHidesThatAValueCannotBeRead` | Its unreadable number has 1,101 digits, since `1e999` can now be read | as strict |
| `TestADeployThatNamesAMissingProcedureIsRefused` | It removes a module before it replaces it | as strict: all checks stay |
| The tests of writes that are sent twice | The case with an ID has left the expected failure, and must pass through real balancers | stricter |
| `TestTheStartsThatACrowdEarnsGoToTheHighestPriorityThatWaits` | The least quota is 58 for 64 | a tenth looser on how many start, as strict on who gets them |
| `TestARevokedTokensConnectionDoesNotOutlastASlowOperation` | It waits 20 s for 3 | looser. Its test in `admit` and a check of the interval now hold the two seconds without a real clock |
| The tests of compiled modules | They count those that have code. Only one may be compiled again at once | as strict, or stricter |
| `TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare` | The cluster settles before the shares are set | as strict: the same deaths and demand. It is still expected to fail |
| The simulator's `votesThroughout` | A change that only updates a voter no longer counts as its removal | stricter: such a voter, too, must not erase its replica |
| `test/operators/id_runs_twice.py` | It picks its victims later, and starts over, up to five times, if the call outlived its shelf and the retry got the same answer | stricter: a pass still needs the 410, and now an unchanged `first`. A second run of the ID never leads to a new start |
| `TestAMemberProvesItsJoinToACopyFromNineSponsorsAgo` | It is no longer expected to fail. The proof may follow the handshake, where it had to be in it | as strict on who is believed, and another's lineage must fail. It calls the steps itself, so `TestACopyMeetsAMemberFromManySponsorsLater` holds that links take them |
| `TestAShelfThatHasEndedAgainWithOtherChangesIsNotPassedOver` | It replaces bug 1415's expected failure. Its cursor comes from a page, and it tries six ends | stricter: it demands exactly one gap, and none for the same end. It no longer demands one of a cursor of 4fe11fcb, which does not say how its shelf ended |
| `TestAnOldDiskBringsBackNoMisdatedChange` | For a while a receipt bore the change's date, which is now `TestAnOldDiskBringsBackNoMisdatedChangeThatOnlyAReceiptShows`. It is the first case again, in which nothing shows the date | stricter than at first: a page and the old disk's own erasure must cover the change too |
| The three tests of misdated changes that a receipt or a feed shows or has dropped | They look once the dates have come, and not while those are a day ahead | stricter on the erased value, which must stay hidden then. A covered version of a neighbouring date is now demanded only once right clocks could have made it: until then the first case forbids showing it |
| `TestAnErasureWaitsForAReceiptThatMovesBetweenFirstLooks` | For a while the old shelf's proxy remembered the receipt, which is now `TestAnErasureWaitsForAReceiptThatOnlyItsOldShelfSawMove`. It is the first case again, and the receipt arrives through the core's own hook | as strict as at first: no proxy of the old shelf knows of the receipt |
| `TestARecoveryRevivesNoValueWhoseErasureHasEnded` | It is no longer expected to fail. It tells the survivors which erasures they have missed, a minute late, since the simulator has no ledgers | the same demand, and the report must list the key as lost. `TestOnlyADiskThatHasMissedAnErasureTellsARecoveryOfIt` holds the shell to its part |
| `TestAnErasureThroughNoVersionCoversAllOfADeletedKeysValues` | A test of the API replaces bug 1545's expected failure in the ledger | as strict for a request to a proxy of this release, together with `TestAnErasureThatHasEndedStillHidesItsValues`. The command of 4fe11fcb and an old disk pass on real processes |
| `TestAPauseBeforeAStepMakesATableNoFresher` | Its page says when it was asked for | as strict: the pause and the limit stay. It does not show that the client sets that time, which a real follower did |
| `TestAStartWhileNoKeeperAnswersHasNoGapForEarlierChanges` | It is no longer expected to fail, and also checks the position | stricter |
| `TestAUserHasOnlyHerShareOfConnections` | Each connection beyond her share must announce its end and be closed, and none within it may announce one. Before, only her oldest had to be closed | stricter on her limit, under the new rule of bug 1200. It still fails for its breakage, and if a surplus connection stays open |
| `TestARevertedBlockGoesOnWatchingItsPrices` | Tests in `allot_test.star` replace this expected failure | stricter: six mistakes for one, and three regions' charges after 5 s for one copy after a minute. Its own story passes too |
| `TestANewWatchEndsNoStreamOfOtherAbsentKeys` | This expected failure is gone. Tests in `api` demand that a user pays once for a key's lingering | not as strict: a new watch still ends that stream, as the manual allows. The harm, her spent rate, is tested without a browser. They missed [bug 1761](bugs/bug-1761-a-proxy-forgets-what-a-user-has-paid.md), which now has a test |
| `TestAHeaderInAnotherCaseOrPlaceIsNoRow` | Both tables must stop the import with the error about a header, and there are four more | stricter |
| `TestAPageWhoseJoinHasFailedSellsOnceItIsLiveAgain` | It waits for the admission before it changes the door ([bug 1920](bugs/bug-1920-a-test-raced-the-door.md)) | stricter: only that change can make the page live again |

### The tests of erasures, judged by somebody who wrote none of them
Each was compared with its first form, and run with the rule that it guards taken out. Each then failed.

| Test | Verdict |
|---|---|
| `TestAnErasureWaitsForAReceiptThatMovesBetweenFirstLooks` | As strict. It has its first order of events and demand again. The receipt now arrives through the core's hook, as any that moves does. The eased form, which was handed the old shelf's note, is a test beside it |
| `TestAnOldDiskBringsBackNoMisdatedChange` | Stricter. It has its first demand word for word, and two more |
| The three of misdated changes that look once the dates have come | As strict on the erased value: the new rule for future dates would have let them pass without their own. They no longer demand that a change with an erased version is shown while its date is a day ahead. That is a real cost, which [bug 1485](bugs/bug-1485-an-old-disk-serves-a-misdated-change.md) states |
| `TestARecoveryRevivesNoValueWhoseErasureHasEnded` | As strict in what it demands, and it also reads the report. But it is handed the missed erasures, so it needs `TestOnlyADiskThatHasMissedAnErasureTellsARecoveryOfIt` beside it. No test covers the line of the server that joins the two. The case on real processes does, and passes |

## Made strict again
Unless a row says otherwise, nobody but their author has judged these yet.

| Test | Change |
|---|---|
| `TestAtFiveTimesItsCapacityADoorWorksAndRefusesTheRestQuickly` | It demanded 70% where its own costs allow 58% at most. `TestInASurgeADoorWorksAndRefusesTheRestQuickly` has the same doorway, costs and limit on refusals. It demands 54% at five times, and 70% at two and three times. All three are expected to fail, and [a changed door passes them](bugs/bug-1012-overload-outlasts-its-cause.md) |
| `TestANewWatchEndsNoStreamOfOtherAbsentKeys` | It is back beside its successors, as the expected failure of [bug 1902](bugs/bug-1902-a-new-watch-ends-a-stream-of-absent-keys.md) |
| `TestBadCodeIsRevertedAndLaterChangesStay` | Three steps demanded [bug 1900](bugs/bug-1900-a-revert-splits-an-operation.md), and now say `--split`. A new one demands that the default changes nothing. Judged by somebody else: as strict, since all three keep their codes, words and values, and the default would give the old ones only by splitting a call. It no longer had a default run that reverts some keys and leaves others, or a default dry run. `TestARevertUndoesAllOfAnOperationOrNothing` has the first, and `TestALargeGroupIsRevertedInSteps` the second |
| `TestARevertUndoesAllOfAnOperationOrNothing` | Its case "too many keys" demanded [bug 1970](bugs/bug-1970-a-revert-leaves-a-large-group.md), and now demands that all 17 are reverted. Two new cases demand no write if one of 17 has changed |
| `TestABackloggedHolderKeepsItsObjectsAndStaysReady` | Its flood is a function now, with the same messages and times |

What the earlier sections list as weaker:

| What was lacking | Now |
|---|---|
| A restore into a cluster that was raised | `TestTheLastReleasesClusterTakesARestoreOnceItIsRaised`, from each release |
| A leaving proxy in a recovery of the atlas, after version 1 | `TestTheAtlasIsRecoveredWhileOneOfItsLastVotersIsLeaving` |
| `TestTheOnlyProxyThatIsUp…` after version 1 | Still lacking. A counterpart with five leavers could not recover its atlas: leavers do not count on the roll |
| The seed of bug 373 | It runs again, and passes with `rushAllowance`. The allowance stays |
| That low priority gives way outside a rush | The expected failure of [bug 1908](bugs/bug-1908-low-priority-gives-way-late.md) |
| Floods of new connections on four cores | `TestNewConnectionsGetTwoCoresOfFour` |
| The expected failures of bugs 43, 51 and 191 | The first must pass ([bug 1308](bugs/bug-1308-a-first-write-to-a-stranded-shelf-is-unknown.md)). The others are back, for bugs [1302](bugs/bug-1302-a-first-request-overruns-its-timeout.md) and [1301](bugs/bug-1301-copied-hellos-shut-newcomers-out.md) |
| The wait that `confirmForLostWitnesses` hides | The expected failure of [bug 1305](bugs/bug-1305-restarted-voters-wait-for-an-unrelated-proxy.md). Random seeds still cannot see a needless wait |
| Those of bugs 224 and 161, and the lab's 2 s for `ctx.now` | Unchanged. They follow bounds that the guarantees state |
| Those of bugs 342 and 862, and the collector's test | Unchanged. A pair that no single detour joins is [bug 1913](bugs/bug-1913-two-detours-in-a-row.md) |
| Porcupine, and rushes amid a split, a drain or wrong clocks | Still lacking in the audit |
| A Spin model of a recovery or of the atlas's quick change of voters; a browser at a full lobby; a run on 1,000 machines | Still lacking |
| `TestRegionLossThenOneRestartCanBeRecovered` | Since [bug 1551](bugs/bug-1551-one-restart-without-a-fourth-voter.md) it runs at two versions. At version 3 the lost proxies are removed after the restart | as strict at version 2, but version 3 had lost the first order of events. That is back, and demands that nothing stops. The other cases now also demand that the atlas had stopped. Judged by the author of those two additions |
| `TestNothingIsAnsweredBeforeItCommits` | Its read waits for a pause in the holder's messages, and has the same 25 ms. Just after one, a read's heartbeat keeps a gap by design, and the fix of [bug 1720](bugs/bug-1720-a-move-has-no-witness-of-its-giver.md) had shifted the phase |
| `TestARestoreSendsAShelfNoMoreThanItsWindow` | It restores through a proxy that is not the holder. One time in six the random one was, and no piece crossed a link |
| `TestRetiringLargeObjectsHoldsUpNoWriteOnVeryNarrowLinks` | It is still expected to fail. A write that ends as unknown now counts as its symptom, like one that waits |
| `TestASaleWithAllotmentsIsLocalUntilItSellsOut` | Two seconds of checkouts follow its phases, and it demands the same. Shoppers think for a second, so seats that were freed and held again in the last one could never be sold. After the fix of bug 1720, two were |

### The tests of the core's last fixes, judged by somebody who wrote none of them
| Test | Verdict |
|---|---|
| `TestRegionLossThenOneRestartCanBeRecovered` | Stricter. Both ways back run at both versions and demand that the atlas had stopped. The first order at version 3 demands that it has not, and that every key is read |
| `TestManyGiversDoNotFillOneTaker` | Stricter. It has the same load and limit, watches until every operation has its answer, and wants half to succeed. It catches both breakages of bug 177 |
| `TestNothingIsAnsweredBeforeItCommits` | As strict. The writes are still stalled during the read, which must give the old value within the same 25 ms. It catches its three breakages |
| `TestARestoreSendsAShelfNoMoreThanItsWindow` | As strict. Only the choice of a proxy is no longer left to chance |
| `TestRetiringLargeObjectsHoldsUpNoWriteOnVeryNarrowLinks` | Its load and demand are the same. Its expected failure takes one more symptom, which is a worse one: the fix of bug 1720 has made bug 1640 worse |
| The breakages of barred voters | As strict, and all seven are caught. So is counting only a barred voter's votes, or only its acknowledgements. The tests of barred voters miss counting only its echoes toward a lease, which the old breakages did not try alone either |
| `TestAnObjectThatAVoterPullsLeavesAWitnessOutsideItsGiver` | It is no longer expected to fail, and the breakages of bug 1720 are caught |
| Two stories of a silent origin, `TestAReadAtAVoterHasAWitnessOutsideItsShelf`, and `TestAVoterAmongManySilentNeighboursFindsAWitnessElsewhere` | As strict. Their steps have only moved into shared functions |
| `TestNothingElseShowsACommitBeforeItHasAWitness` | Stricter. It adds a rejection and a failed condition |

### Six of the last changes, judged by somebody else
| Test | Verdict |
|---|---|
| `TestBracketsNestAsDeepAsTheReferenceSays` | It asks for less than the expected failure that it replaces: 75 brackets, not 500. So [bug 1625](bugs/bug-1625-brackets-nest-less-than-the-limit.md) corrected a document, and no module gained. It holds that limit from both sides, and real proxies agree |
| `TestAUserCanDoOnlyWhatAModuleAllows` | As strict. It demands the same subject and claim, and the audience too |
| `TestSlowFloatsAreParsedAsStrconvDoes` | Stricter. It keeps all earlier numbers, and lets the parser decline fewer. It caught four breakages of rounding and ranges |
| `TestAPageWhoseJoinHasFailedSellsOnceItIsLiveAgain` | As strict. It still fails without the fix of bug 1244 |
| `TestInASurgeADoorWorksAndRefusesTheRestQuickly` | Lower at five times, rightly: the bound of 58% follows from its costs. Stricter for its two new loads. A door with longer polls passes all three. Like its predecessor, it does not count requests that a door leaves in its line for ever |
| `TestASaleWithAllotmentsIsLocalUntilItSellsOut` | The old workload was wrong: its failing run ended with 1,998 seats sold, 2 held and none lost. The fault, the seed and the demands stay. Seats have two seconds more to be sold, which no promise limits |

### Breakages that had begun to survive
A run of all breakages at 78e9e8e3 found these. None was dropped, each is caught again, and the earlier tests still run.

| Breakages | Why they survived | Now |
|---|---|---|
| Two of first voters, and "two empty replicas complete all voters" | The guards of version 3 hid them | Their stories run at each version |
| Two of a leader's end in a feed | Their stories no longer reached the rule | `TestALeaderThatAwaitsACouriersCommitEndsNoPage`, in which the holder goes on leading |
| "Silent keepers count as lacking the records", and "a plan that has never served outranks a better survivor" | Each rule is now kept in two places | They break both |
| "A restore ignores its shelves' windows" | Objects as large as its test's also wait for turns | `TestARestoreOfSmallObjectsKeepsToItsWindow` |
| "Proxies that are added to a restore relieve nobody" | Its restore finishes anyway, for a reason that was not traced | `TestAProxyThatJoinsDuringARestoreGetsObjectsThatAreLoaded` |
| "An entry from a carrier's earlier stay replaces the current one" | Its story's two moments missed the race | It has five |
| "Large operations are not spaced out", and "a permit's end goes by its own shelf's clocks alone" | Not traced | Unit tests, which show that each rule is there, but not that a cluster needs it |
| "A plan is discarded for a voter with a worse log" | Its test ran out of time | That fails as soon as five successors have been discarded |
| "A shelf that cannot tell the time takes no writes" | Its dead voter was replaced, after which the clocks had a median | `TestAShelfWhoseClocksAllDisagreeTakesWrites` holds the replacement back |
| Three of a group's time, and two of the atlas's | Not traced. Some stories may have lost their dead voters in the same way | Unit tests of a group and of `clockSync` |
| "A proxy that was paused reports an outage" | It had probably been planned away as a voter by the end of its pause | Its story also has a shorter pause, and no heartbeat is under way |
| Two of operations that wait for a stranded shelf | Origins now doubt their arrows, and refuse first | A story whose origins hear of no outage. It catches both by the fight over another object. No test shows the warning itself to be needed |
| "Two regions keep only the voters that they had" | Version 3 does without removed voters | Its story has a case at version 2 |
| "A wave is refused like impatient clients" | The refused came back in time by chance | Its story has three lengths, with the same pace and deadline |
| "A deposed holder replays a receipt", and "an answer is shown whatever revocation its shelf has logged" | Not traced. Their story serves nothing without either rule, also at version 2 | `TestAHolderThatHearsNoFollowerReplaysNoReceipt`, and a unit test of the gate |
| "The atlas's leader spreads no marks" | A second witness knew of the write | Its story also runs at version 2 |
| "Tiny objects of a restore are bounded only by the size of their lines" | A restore's first batches are now small | Its test has ten times the objects |
| "A new store writes to a log of Pebble's older format" | The count of synced writes now showed the damage | Its test sets that count to 0 |
| Seven others | They no longer compiled | They follow their lines |

### Those changes, and the tests of bugs 1903 to 1914, judged by somebody else
Each of the first four was seen to catch its breakage.

| Test or breakage | Verdict |
|---|---|
| `TestDamageBeforeTheLastWriteIsFoundInTheFirstLogToo` | Stricter. It demands the same refusal, and takes one piece of evidence from the store |
| `TestAProxyThatWasPausedReportsNoOutage` | Stricter. The old pause and the demand stay, and the proxy no longer wakes to heartbeats that would reassure it |
| "Silent keepers count as lacking the records", and "a plan that has never served outranks a better survivor" | Sound. Both edits of each remove the rule that it names, and its test then shows lost changes or an old value. They no longer show that the first guard is needed by itself |
| Bugs 1907, 1911, 1912 and 1913 | Each asserts the README's symptom. That of 1912 calls the upkeep, and starves nothing |
| Bug 1914 | It does now. Its pattern also took "leaders changed 0 times" from a restore that had not ended |
| Bugs 1903 and 1904 | They assert a backlog 10 s after the fault. They do not assert 30 s, a sale's holder, or the spread to other regions, though every operation waits in both |
| Bug 1905 | It asserts the backlog during a rush of 4 s, and neither the 504s nor the minute |
| Bug 1906 | It asserts that answers cease, from which the README's growing waits follow. Its rate is that of slow cores |
| Bugs 1908, 1909 and 1910 | They assert the cause: the quotas, the priority of a read, and whose use is counted. None shows the effect on a client |

These were changed by the same reviewer, and have not been judged by another.

| Test | Change |
|---|---|
| `TestTheLastReleasesClusterTakesARestoreOnceItIsRaised` | It waits until the status shows the new release on every proxy. A cluster can count as settled by reports from before a restart, and would then refuse the rise. That was read in the code, and not seen |
| `TestMessagesGoAroundABrokenPair` | It is the same test, but runs on an idle machine, because of [bug 1912](bugs/bug-1912-a-starved-proxy-drops-messages.md) |

`TestFletchTestAnswersAsAClusterDoes` now gives its user `aud`, `iat` and `exp`, as it already gave her `iss`. Since the fix of [bug 1626](bugs/bug-1626-a-rule-cannot-see-the-audience.md) a cluster shows those claims, and `fletch test` has only the claims that a test gives. The comparison is as exact as before.

A reader who did not write it checked the move of `TestMessagesGoAroundABrokenPair` among the quiet tests. Its body is the same, but it no longer runs beside other tests or under the race detector, so its conditions are easier. The expected failure of [bug 1912](bugs/bug-1912-a-starved-proxy-drops-messages.md) shows what it hit there. The changes to the restore into a raised cluster and to the test of bug 1914 are stricter.

## The tests of bugs 1801 and 1941, judged by somebody else
| Test | Verdict |
|---|---|
| `TestANewerDiskThatReturnsLeavesOneCopyOfAMovedObject` | Stricter. The fault is the same. The expected failure passed on a refusal, and this one demands no old read, the cause in the status, and then one copy that takes writes. Both cases fail without the wait, and the follower's fails without the comparison of lanes |
| `TestAnAllotmentThatOpensAfterItsWatcherHasEndedFollowsThePrices` | It fails with the library from before either fix, that of bug 1891 or of 1941. But it checked only the last of its 14 changes, and so no longer the first. The reviewer has added a check of the copy after each |

## The tests of marks in the logs, judged by somebody else
| Test | Verdict |
|---|---|
| `TestRestartedVotersAreRecoveredWithTheShelfOnOldDisks` | Stricter. It replaces a story with the same fault, which demanded that the giver go on: [bug 2100](bugs/bug-2100-an-id-runs-twice-after-a-recovery.md). It fails without rule 3. That a sound shelf is spared is now in `TestRestartedVotersThatAreConfirmedOutlastTheRecoveryOfAShelfOnOldDisks` |
| `TestAParcelWaitsForNoWitnessAndItsGiverStillStops` | As strict, after one addition. It replaces a story that pinned an express parcel's wait, and demands what that wait was for. Two of its three cases fail without marks in the logs. It no longer checked that a parcel went by express, and now does again |
| `TestNoPartOfAMoveReachesAVoterBeforeItHasAWitnessOrALogThatIsOne` | As strict for safety: four cases fail without the wait at version 3. Requests need no longer queue behind a parcel, which only saved time. But no story played that wait any more, so `TestAnObjectThatAVoterPullsLeavesAWitnessOutsideItsGiver` now runs at version 3 too, and fails without it |
| `TestExpressParcelsKeepTheirOrderAndTellOfNoGiveWithoutAWitness` | Rightly deleted. No parcel is trimmed, and at version 3 each waits for the mark that covers all its gives. Nothing tests the order in which waiting parcels leave, but the network may change that anyway |
| `TestAMoveIsLackedOnlyIfNoCommittedEntryHasIt` | Rightly deleted with its function. `TestAShelfThatWaitedForOldDisksIsNotTakenForOneOfThem` still plays the fault that it guarded against |
| The tests of witnesses on real proxies | As strict. Their bodies are the same, and `RollBack` removes the note, so only a witness can stop the voters. With a build that refutes no log, the two that restore a shelf's voters read the old value |

`TestARecoveryThatIsReviewedRevivesNothingUntilItIsApproved` now also repeats a command that is told to "ask again if it is meant". That refusal is right if the atlas has called the shelf stranded since the command began, and the test already repeated one that came earlier still. All its demands are the same. Nobody else has judged this change.

## The tests of erasures and dates
A reader who did not write them found these as strict, but for one loss. With `TestAnOldDiskBringsBackNoMisdatedChange` went the demand that an entry with dates hide a change of the future, and [bug 2280](bugs/bug-2280-an-upgrade-uncovers-an-erased-value.md) came in.
`TestAnErasureOfAnEarlierReleaseStillHidesAFutureDate` demands that again. The test of bug 1486 is weaker than its expected failure by design, since its consumer tells its clock, and another test pins that bound.

| Test | Change |
|---|---|
| `TestAnOldDiskBringsBackNoErasedValueWhateverItsDate` | It replaces the tests of notes of wrong dates. Those demanded that an erased version be shown at other dates, which was [bug 1930](bugs/bug-1930-no-proxy-has-a-note-of-a-wrong-date.md) |
| `TestAnErasureThatHasEndedHidesNoLaterValue` | Its key now has a last version, below the later value's. The demand is the same |
| `TestSlowClocksAfterAPowerCutHideNoChangeFromAConsumerWithARightOne` | It is the expected failure of bug 1486, with a consumer that tells its clock |
| `TestAnErasedKeyIsInNoProxysMemory` | It joins the expected failure of bug 1300 and the test of a rolling restart. The command has more time, since it now includes the restarts |
| `TestOldValuesLeaveEveryDiskByThemselves`, and the audit's `erasure` | `--erase-within 1m` is now refused, so they give 91s. Their limits are the same |

These are judged [below](#the-tests-of-the-windows-and-the-last-changes-judged-by-somebody-else).

| Test | Change |
|---|---|
| The seeds' handicaps | One begins only after a dead proxy's last late report: [bug 2281](bugs/bug-2281-a-handicap-met-the-storms-last-fault.md). Its limits are the same |
| The seeds' check of full memory | It knows a value's size across calls that change only its digits: [bug 2282](bugs/bug-2282-a-shrinking-put-after-a-call.md) |
| Upgrades without faults | The operator confirms their reboots, as she does amid faults: [bug 2283](bugs/bug-2283-nobody-confirmed-an-upgrades-reboots.md) |
| `TestAnErasureOfAnEarlierReleaseKeepsToItsDates` | It looks once its dates have come, since those of the future are hidden again |

## The gate, in place of the door
| Test | What became of it |
|---|---|
| The doorway's tests of quotas, earned starts, held refusals and polls' lengths; `TestAWindowsRefusalSlowsTheDoorsTurns` | Deleted with their mechanisms. What a client could notice is in `admit/gate_test.go`, on a model with the same costs |
| `TestAFloodHoldsNoRefusalBackForEver`, `TestAFloodHoldsNoRefusalBackPastItsTimeout` | One test. Its crowd is still a quarter faster than can be refused. The promise no longer holds for a crowd of any size |
| `TestASurgeIsRefusedBeforeItHasProvedToBeARush` | Deleted. A surge's first refusals come after 0.43 s, where they came after 0.32 s |
| `TestAnUnverifiedTokenEarnsNoPriorityAndTakesNobodysTurn` | Looser by design: a new token has the priority of what it calls. It still takes nobody's turn |
| `TestLowPriorityGivesWayToNormalOutsideARush` | The same ratio, for requests of low priority other than plain reads |
| `TestAProxyThatIsShortOfTimeRationsHandshakes` | The share is 15% where it was 10%, if no other chore wants it |
| `TestAFullProxySellsFirstAndRefusesBrowsing` | Deleted, since its twin with the stricter limit passes |
| Those named `AtTheDoor`, `Door` or `Doorway` that remain | Renamed for the gate |

## The tests of copies, of pages from leaders and of the gate, judged by somebody else
| Test | Verdict |
|---|---|
| The simulator's check of pages from leaders (`lacksConfirmed`) | Sound. It demands what the documents promise, and other writes stay owed. With followers' ends taken for leaders', it fails 40 of 60 seeds of `--feeds`. With no proof of a leader's end it fails 5. It does not count a write as confirmed when only a reader has seen it |
| `TestAThawedMajorityAnswersOnlyARequestWhoseDateHidesTheFreeze`, `TestAWriteIsLostOnlyWithSnapshotsAndNoWitness` | Sound for the bounds, and no fix of them. The first case of each is the old expected failure's fault, and now demands the old value. The other cases take away one condition each, and keep the old demand |
| `TestAWriteThatAHiddenServerSendsTwiceIsNeverCalledRefused` | Stricter for the clients, since it reads the stored value. Without an ID it pins the bound. It had no copy that comes after the refusal, and so missed [bug 2320](bugs/bug-2320-a-late-copy-runs-after-a-restart.md) |
| The simulator's operator confirms rebooted disks | Sound for safety, since she confirms no stale disk. But below version 4, seeds no longer show that a power cut needs nobody, and the changelog says that it does need her. She does not look at the version, so only the stories would show a reboot that counts as a copy at version 4 |
| Bugs 1903 and 1904 | Their limits and workloads are unchanged. The timed simulator now charges 15 µs for a refusal, where it charged 55. Both pass with 55 too |
| Bug 1352 | Its limits are unchanged, but it passes only with that lower charge, and real refusals take 29 to 36 µs. With 29, 36 or 55 the median holds, at 350 to 392 ms. The checkouts' p99 is then that of reads, where the test allows half |
| Bug 1908 | The ratio of 16 to 1 is unchanged, and now counts starts. Plain reads have left it |
| The tests of quotas, earned starts and held refusals | A user could not tell, but for the next three |
| `TestAtFourTimesItsCapacityADoorRefusesAsFastAsTheCrowdComes`, and the flood that was twice as fast as refusals | A user can tell: part of such a crowd now hears nothing. The README lists that under bug 1012, whose expected failure shows it at five times the capacity |
| `TestASurgeIsRefusedBeforeItHasProvedToBeARush` | A user can tell, by about 0.1 s |
| `TestAWindowsRefusalSlowsTheDoorsTurns` | Only by `Retry-After`, when the gate and a window refuse together. Nothing tests that now |
| `TestAnUnverifiedTokenTakesNobodysTurn` | Looser, and no harm was seen. Beside 4,000 connections that called a procedure of high priority without a valid token, no write of a small service got 429, and none took over 0.2 s. Beside 5,000 with a token, none took over 0.5 s |

## The tests that stopped depending on the machine's speed, judged by somebody else
These verdicts come from reading the changes, unless they name a breakage that was tried.

| Test | Verdict |
|---|---|
| The originals that bd546c73 gave the tag `quiet`, and the network's limit of 10 s | Their limits are unchanged. Only `.ci/deep` runs them now |
| Four tests of `lab/watchers/exit_test.go`, five of `client/watch_test.go` | As strict: the same times and demands, on a fake clock. Two no longer skip under `-short`. They no longer cross a socket, which the end-to-end tests do |
| Python's test of the lease | **Looser.** It passed with a lease that lasts ten times too long, and with a watch that waits ten times its lease. `test_lease.py` now demands both lengths exactly, and fails for each |
| `TestTheTimeInWhichABodyArrivesCountsAgainstTheTimeout` | As strict. The core must still get 150 ms less than the timeout. A minute is just the most that a request may ask for, so no cap hides a fault |
| `id_runs_twice.py`, without [bug 1750](bugs/bug-1750-a-staged-loss-did-not-always-happen.md)'s retry | Stricter: the same verdict with no second chance, and the recovery must exit with 0 |
| `leave_on_kubernetes.py`, `old_machines_return.py` | Stricter on safety: all 300 writes must succeed, and the members' IDs are compared. Each last read may now be repeated for 20 s, so a brief refusal passes. A missing object does not |
| `undialable_proxy.py` | Looser in time only. Each worker has 60 s for five more calls, where it needed one in the last 3 s. The demand on repairs is the same |
| `dead_name_server.py`, `network_faults.py`, `remove_stranded_voter.py`, `slow_rebuild.py`, `memory_at_start.py` | As strict. Their verdicts' limits stand, and their steps wait for what they had assumed |
| Four end-to-end tests of recoveries, repeats and revocations | As strict. A revoked token that is honoured now fails the test at any try, and not only after 15 s |
| `TestNoProxyGoesByAnAtlasFromBeforeAConfirmedRevocation` | Stricter: it only gains a case |
| `make test` without `test/long.txt` and one test of the client | The gate still runs them, which `TestCIRunsEveryTest` checks by name. The check of `make test-all` now also forbids `-skip` |
| The audit's excuse for BRIEF-6 | Sound. It covers one wait in one scenario, and a wrong answer there breaks other rows |
| Its excuse for CLOCK-1 | **Too wide.** `clock-step` also put a call that was told a wrong time under that row, so a wrong answer would have been excused. That now breaks PROC-7 |

## The tests of the windows and the last changes, judged by somebody else
These verdicts come from reading the changes, unless they name a run.

| Test | Verdict |
|---|---|
| The seeds' handicaps, bug 2281 | The simulator's fault: with half of the roll gone, no service is promised. The limits are the same, and a storm still mixes late reports with cuts. A user could meet the cause: a dead proxy's late report counts it as alive for some seconds. That costs only a wait |
| The seeds' check of full memory, bug 2282 | The checker's fault. A put that shrinks a value is allowed, and must still shrink it by over 20 bytes. A call can never pass for one that shrinks |
| Upgrades without faults, bug 2283 | The simulator's fault by the changelog, but **the wait is real**. Until version 4, a reboot of most voters at once needs `confirm-disk`, where 86c36ac3 needed nobody. The operator confirms no stale disk. No seed now shows an upgrade without her |
| The three tests of the retry budget and of silence | Gone with their mechanism. The successor is stricter for 2 s, when nothing may be sent again. After that all are, each within its window. A user can tell: a request that is lost without news waits 2 s and not 0.8 s, as the changelog says |
| `TestARequestIsNotSentAgainWhileItsHoldersQueueHasGrown` | Looser by design: a request that has waited 2 s is sent again however long the queue. Only the tests of overload show that this does no harm |
| `TestLossesShrinkAWindowWhileItsHolderAnswersAndIsFull`, `TestARoundDoesAsMuchWorkAsTheLastSpentOnRefusals` | Gone with their mechanisms. A user could tell only by throughput, which the timed tests judge |
| `TestOnlyRequestsThatNobodyWaitsForAreDropped` | It still demands that an expired request is dropped, and now that an awaited one is not |
| `TestASilentHolderGetsOnlyProbesButNeverNone` | Stricter: exactly one probe in each period |
| `TestAHolderThatWasOnlyStoppedSoonGetsMoreAgain`, `TestNewsOfALossHastensRetriesUnlessTheyWaitInAQueue` | The same limits, with the inputs that the windows now take. The second had lost the news of another shelf's leader, which `TestNewsOfAnotherShelfsLeaderHastensRetriesToo` now has |
| `TestAQueueThatIsLongGoneDelaysNoRetry` | As strict: under 2 s where it allowed 3 s, after a shorter queue. It was seen to fail when a window does not forget its queue |
| `TestOnlySilenceEarnsEarlierAndMoreCopies` | Still exact, and the same for a silent proxy. A user can tell: if only her connection is dead, the copy leaves after 3 s and not 1 s. The changelog says so |
| `TestOperationsThatWaitTogetherShareTheirProbes` | **Looser.** It counted only the first second, and would have missed later probes that are not shared. It now also allows only 30 in the 10 s, for its 100 operations |
| `TestALineKeepsEveryFieldOfAFollowUp` | Stricter by one field. That commit has no test that a restore below version 4 drops the field |
| The simulator's healed cuts | They report their loss, as the links do. Silent loss is still tried: by lost kinds of message, split groups and ambushes, and by each cut until it heals |
| Bug 1906 | Its load and limit stand, and it gains a phase. It passed when run. But the simulator changed, and not the product: cores that really are 25 times slower would still make ordinary calls costly, as the limit of 0.3 ms says |
| Bugs 1907 and 1909 to 1912 | Their tests lost only the marks. Limits and workloads are unchanged |
| Bug 1352 | It now passes at the measured 29 µs for a refusal, with its limits unchanged, and did so when run. That is the low end of 29 to 36 µs |
| `TestAProxyThatIsShortOfTimeRationsHandshakes`, and a gate that a test fills | The same limits. The first starts with nothing saved up, so it does not see the burst of up to 64 ms that chores may now save |
| `TestARecoveryThatIsReviewedRevivesNothingUntilItIsApproved` | As strict. It repeats only a refusal that says to ask again, and fails if that lasts |
| `TestAnErasureOfAnEarlierReleaseKeepsToItsDates` | The same four demands, two days later. Dates of the future have a test of their own, which demands that more is hidden |
| `TestAStateThatItsShelfContradictsGoesStale` | Stricter: a version alone after a gap must now stay stale. Each case also checks that a read asks for the value just when the feed is stale |
| The two tests of the note's moving date | Their successors are stricter: real proxies must stop, and a case that was the bound must now be a copy. They had no failed write, and so missed [bug 2360](bugs/bug-2360-a-failed-write-makes-a-copy.md) |

### When versions 1 and 2 went
[One protocol](one-protocol.md) deleted 20 tests, which its commit lists. These changed.

| Test | Change |
|---|---|
| `TestTheAtlasIsRecoveredByTwoProxiesThatAreUp` | Two of six were a minority. Now one of three or four dies, and the others restart. The demands are the same |
| `TestTheOnlyProxyThatIsUpDoesNotVouchForItsOwnOldDisk` | **Weaker.** No command that we tried leads to a roll of one at version 3. A test of the atlas alone checks the rule |
| Stories that also ran at version 1 or 2 | They run at 3 and 4. Nine breakages then survived, and [have new tests](one-protocol.md) |
| `TestALeavingProxyStaysWhileAGroupMayNeedIt`, `TestTheLastCopyOfAKeyDoesNotLeave` | The other proxies now report, since a removal needs most of the roll |
| `TestFullBucketsMoveAFewParcelsAtATime` | Its taker answers flushes. The limits are the same |
| `TestASaleWithAllotmentsIsLocalUntilItSellsOut` | Its case without second witnesses is gone with version 2 |
| The audit's `upgrade-raise` | It demands that the version stays until the command, and rises afterwards. It no longer tries features of version 2 before the rise |
| The audit's `joins-after-recovery` and `joins-during-recovery` | They note the voters once those have rested for ten seconds. The checks are the same |

A second reader compared the named tests that changed, and agrees. Of those that went, 14 were read and six were judged by their names. Two demands had no full successor:

| Test | Verdict |
|---|---|
| `TestNoShelfIsRecoveredBesideASecondCluster` | Its named twin never has a second cluster. Nothing demanded that `fletch status` then fails and offers no recovery. `TestTheStatusFailsBesideASecondCluster` and `TestNoShelfsRecoveryIsAdvisedBesideASecondCluster` now do, though not on real proxies |
| `TestTheOnlyProxyThatIsUpDoesNotVouchForItsOwnOldDisk` | **Still weaker.** Its successor checks the roll, and not that the revoked token stays refused |

### Tests that changed with the costs and the paces
| Test | A second reader's verdict |
|---|---|
| `expectBacklogToMeet` | Justified, though one backlog may now fall short. Each must still end. With its breakage 754 and 1,500 operations meet, of the 2,400 demanded |
| `TestTheWorseTheLossTheSoonerItShows` | As strict. It demands an exact time, which follows the threshold from 300 ms to 260 |
| `declareLost` | As strict. The operator waits up to 5 s more, and only for a shelf that has lost most voters. No check has changed |
| Four slowdowns in `lab/timed` | Justified. Processors are 4 to 10% slower for cheaper procedures, and loads and limits are the same. We did not measure that proxies are as full as before |
| `TestSparingTurnsLeaveMostOfThePaceToOthers`, `TestACrowdsFirstTurnsKeepThePace` | **They had become weaker.** They took their expectations from the constants under test, and the first passed at the full pace. They now demand a sixth, and 125 a second |
| The simulator's ambush | Justified. It no longer springs once faults have stopped, as was already so for its delayed strike |

## A handicap and the roll

| Test | Change |
|---|---|
| The seeds' handicaps | One that would take half of the roll, with the dead, first lets those leave it: [bug 2600](bugs/bug-2600-a-handicap-before-the-dead-left-the-roll.md). Its victims and limits are the same. A second reader found it justified: the guarantees let a cluster stop with half of its roll silent |

## Two excuses of the simulator's checks

| Check | Change, and a second reader's verdict |
|---|---|
| A backup's follow-ups | One that was rejected early may have read before the cut and still be pending in the backup. Justified: it had no effect, and its first key is judged as before |
| A consumer that starts from `oldest` | A small feed owes it nothing from before its first page, on a shelf whose first records had gone. Justified, though slightly broad: it also excuses that shelf's kept records of that time |

## Going straight to holders
`TestGoingStraightToHoldersSavesWorkUnlessTheyAreBusy` demanded a saving of 6% from one seed, and got 5.87. It now demands the same of the mean of eight, which that seed may miss alone.
The saving has really shrunk: those seeds gave 6.6 to 7.6% at 8ec7f463, and give 5.9 to 6.9. An operation costs 4% less without it than it did, and 3.5% less with it.
A second reader judged the new test **easier**, since it passes code that the old one refused. It tests a cost, and no fault.

It has its old demand back, and the mean is a test of its own, with the same limit. At 7f5b1b6bf seed 1 gives 6.8%, and the mean 6.2.
Both judge a ratio, so a change that helps everybody can fail them. At 6f7c89985 an operation cost 722 µs in place of 734, and 678 in place of 688 when sent straight, which is a saving of 5.99%.

## The shortcut's differential test, and a revoked token
| Test | A second reader's verdict |
|---|---|
| `TestTheShortcutAgreesWithTheInterpreter` | The share that the shortcut must serve fell from a third of 20,000 programs to a quarter of 28,000, which is more programs. **But the count had become looser:** it was of another call than the one compared, and included calls that stop for a missing object. It now counts only compared calls that reach an outcome, and 8,792 do. Ignoring the error's text for a missing object is justified: only the found keys of such a run are used, and those are compared |
| `TestTheOnlyProxyThatIsUpDoesNotVouchForItsOwnOldDisk` | Back, with its three demands and its limits. The atlas now fails while three leavers are still on its roll, so they can help to recover it. With the rule broken, the proxy goes by the revoked token |

## Guests by default
These went with [speculation and the queues of visits](guests-by-default.md), or were staged again.

| Test | Change |
|---|---|
| The seven of `timeshare/speculation_test.go`, and the two of `server/helper_test.go` | Deleted with their types. `batch_test.go` has the same demands of batches |
| `TestARegionsVisitsToAHotObjectShareTheHubsParcels`, `TestAShelfWithManyVisitsSparesTheHub` | Deleted. They counted parcels |
| `TestSpeculationCostsOnlyTime`, `TestSharedParcelsCostOnlyTime` | Now `TestFloodsOfCallsCostOnlyTime` and `TestCheckoutsInClumpsSurviveFaults`. The same seeds, loads and faults, without the count of guesses and of shared parcels |
| The other three of `sale_test.go` | Only renamed |
| `TestACostlyCallThatIsStoppedAheadOfItsTurnStillRuns` | Now `TestACostlyCallThatIsStoppedInABacklogStillRuns`. It plays its first ten bursts. The others only waited for a helper |
| `swamped_test.go` | Six stories of visitors run at cluster version 3, where calls still visit. The other four run at both versions. The check of an expiry's time has a twin for guests |
| Four of those | No longer count the helper's calls, a copy's requests and moves, or who starts a late expiry. Each call must still be answered, and run once |
| `TestCallsVisitAShelfThatInvitesNoGuests` | A cluster of version 3 takes the place of the switch |
| `TestAHomeWithoutRoomForAReplySendsNoGuest` | Its home is just short of 85%, and not of 70%, since a reply now adds 4 KiB at most. A new test demands that a larger call is refused between those |
| The seeds' sale of guests | In a plan with `ctx.need`, 15% of its requests find their stock so |

## A check from cc0da9d5 to 4402b22a
By a second reader, who wrote none of these changes. The diffs of the tests, the audit and `lab/timed` were read. Breakages were compared by their names.

### Eased, and mended
| Test | Verdict |
|---|---|
| The audit's three kills in a rush, in `load-fleet` | **Easier,** though unchanged. They used the call that no longer overloads a holder. They now use that of the other rushes |
| The audit's wait for `/readyz` | **Easier.** In the scenarios of guests it accepted any "use another", which a proxy that stops says too. It now accepts only the words of one that diverts. The other scenarios still need 200 |
| `TestAShelfOfAFullClusterAsksForRoomAndTakesNoOthersVoter` | **Easier.** It lost its demand that no proxy reaches its share, and had no bound in its place. Three proxies reach 107 to 112%. It now allows one replica beyond the share, as the manual does, which is **still easier** than its first form. The test of bug 1710 that it had replaced is back unchanged |
| `TestAnAnswerOfAShelfThatTheAtlasLacksWaitsUntilItCanBeMarked` | **Easier.** Since its move it delivers the answer again by itself. The node's and the witness's tests passed with a node that never did so. `TestAnAnswerThatTheWitnessHoldsIsTakenOnceTheAtlasHasItsShelf` now fails then |

### Easier, and left so
| Test | How |
|---|---|
| `TestARestartAfterARegionIsLostIsForetoldNamedAndCured` | It picks a shelf that has two voters in the lost region. Its demands are the same, but they are no longer made of osaka-1's own shelf, which now goes on serving |
| `TestACopyOfACallThatVisitsASaleGetsItsOutcome`, `TestAVisitorsLateExpiryRunsOnce`, `TestACallWhoseCartCameLateSharesARoundWithANewOne`, `TestASwampedHolderRunsAnExpiry` | They demand answers and values as before. The first two no longer bound the work that a copy or a late expiry gives a sale, and their rules are gone. Transactions still visit, so that cost is real and has no test. The others no longer count a helper's calls |
| The six stories of visitors in `swamped_test.go` | They run only at cluster version 3. One has a twin for guests. At version 4 none has a transaction or a declined call visit in their place |
| `TestACostlyCallThatIsStoppedInABacklogStillRuns`, `TestFloodsOfCallsCostOnlyTime`, `TestCheckoutsInClumpsSurviveFaults` | The loads, the faults and the checks of outcomes are the same, but the first always stops after ten bursts. None shows any more that it has reached its situation |
| `TestAHomeWithoutRoomForAReplySendsNoGuest` | The home is at 84% for 70%, since the rule has moved. A new test covers what lies between |
| The simulator's check of full memory, for [bug 2801](bugs/bug-2801-a-job-that-shrinks-a-value.md) | It excuses one more kind of write, and rightly: a job's, after a value that is known to be larger than any number |
| Two tests of shared parcels, seven of speculation, two of the helper, two of the hash table, `TestReadsShareTheEchoesOfANearVoterAndWaitNoLonger`, and 14 breakages | Deleted with their mechanisms. Nothing now bounds the parcels of a region's visits |

### As strict
| Test | Why |
|---|---|
| `TestAtAFullHolderBuyersAreWellAheadOfOthers` | A holder of half the speed is harder on the same limits, and the test fails unless some get 429 |
| The audit's `rush-*` | The checks are the same. Those of priorities give no verdict unless somebody has waited |
| `three-deaths` | The same demand. It gives no verdict if the voters change, so it no longer tries deaths while a young cluster moves them, which it did only by chance |
| `TestAPermitThatDoesNotArriveIsNamed` | The same fault and cause, at three times for one. It has nine proxies for six, where the fault no longer lasts |
| `TestASharedReadFollowsAnObjectThatHasLeft`, `TestAWaitingRequestKeepsNoIndexOfItsNames` | Only their set-up has changed |
| `TestAnArchiveLosesNothingWhenItsSynchronousStandbyTakesOver` | It has 20 orders and one row under way, for 100 in parallel. That aims at its rule, which a waiting commit had hidden |
| `TestGoingStraightToHoldersSavesWorkUnlessTheyAreBusy`, `TestTheShortcutAgreesWithTheInterpreter`, `TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare`, `TestARollingRestartLongAfterARegionWasLostNeedsNoOperator`, the audit's consumers | Stricter |
| Other changed tests | They add cases, or follow a package or a signature |

## The tests of the manual's recipes
`TestThePageOnModellingWorks` and `TestTheRecipesForAShopsDataRunAsPrinted` still take the procedures from their pages. The Starlark tests of those have moved, word for word, from the pages to `test/e2e/testdata/recipes`.
`TestTheReadmesCommandsWork` no longer runs `fletch where`, since the README has lost that example.

## The audit's lease, its timeouts and its archive
Changed by somebody who wrote neither the scenarios nor the product.

| Test | Change | Why it is as strict |
|---|---|---|
| `frozen-watch`, `frozen-wall-watch` | They count the lease from the arrival of the answer's head, as `openapi.yaml` tells a client to. They used to count from a poll | The poll came 246 to 430 ms later, in 20 runs. The limit is still 2 s. But that error had covered some of the slack of a quiet key, so the new `frozen-busy-watch` writes up to the freeze. It measures 1.74 to 1.88 s, and 2.05 to 2.21 s with a lease that is 0.3 s too long |
| TIME-1, in every record | It takes the wait from the kernel, between the request's last byte and the answer's, where it took the checker's own clock | The grace is the same, and an attempt without an answer is judged as before. It no longer counts the time to connect, which a proxy's timeout does not cover. A build that is a second late for one request in a hundred breaks it |
| `feed-times`, which is new | It writes 2.5 s after the time from which it starts, where it wrote at once | It is easier, since it asked for more than is promised. A start goes by dates, and allows for a consumer's clock only beyond 2 s. A write just after that time is dated about 10 ms before it, and was missed in one run of eleven. Its clocks are still wrong by 30 s and by an hour |
| `archive` | It also has a load, a third operator, more crashes, and kills amid the writes. A value that cannot be parsed is a break, where it gave no verdict | All earlier faults and demands remain |

## The deep jobs, and tests that had become easier
The first seven answer [an earlier list](#easier-and-left-so).

| Test | Change |
|---|---|
| The six stories of visitors | They also run at the newest version, with carts that are too large for guests, and demand that no call was one |
| `TestASwampedHolderRunsAnExpiry`, `TestACallWhoseCartCameLate…` | They count the calls that the holder runs, with the numbers that they had for its helper |
| `TestACopyOfACallThatVisitsASaleGetsItsOutcome`, `TestAVisitorsLateExpiryRunsOnce` | They bound the sale's work again, but **the old bounds fail,** since 8330c888 deleted their rules. A copy costs two requests and four moves, for one and two. The sale starts a late expiry once, for never. Today's numbers are the bounds |
| `TestACostlyCallThatIsStoppedInABacklogStillRuns` | **It stopped no call at all.** Eight dearer calls join each burst, and each holder must have stopped some |
| `TestFloodsOfCallsCostOnlyTime`, `TestCheckoutsInClumpsSurviveFaults` | They demand full holders, and deferred calls or both visits and guests |
| `TestARestartAfterARegionIsLostIsForetoldNamedAndCured` | It also reads and writes the restarted proxy's own shelf, which must serve just if the status says so |
| `TestAHomeWithoutRoomForAReplySendsNoGuest`, `TestAShelfOfAFullClusterAsksForRoom…` | Unchanged, and easier than their first forms. They follow rules that have moved |
| The simulator's limit after the faults | Still 90 s. If only one listing is left, it gets back the pauses that it made after asking proxies that are dead or removed. No seed that passed has changed |
| `TestAProxyAnswersNoMoreHellosThanItsShareCanPayFor`, `TestABusyLaneCatchesUpAfterAFault` | Unchanged in the gate, and no longer built with the race detector |
| `FuzzDrawnPrograms` | Each try draws one program, and not 20. So `make fuzz` draws a million. Twenty million would take five hours of a processor |
| "large packets of one proxy", in `make stress` | The limit is still 2 s, but a wait of under 4 s is now the expected failure of [bug 3010](bugs/bug-3010-a-proxy-without-large-packets-fails-over-late.md) |
| Two stories of a proxy that counts as silent | Unchanged, but their breakages survived: a courier has the mark saved anyway. Two new stories withhold every witness, and catch them |
| Two breakages of the share for hellos | They survived on a full machine. `TestHellosAtThePeerPortGetAQuarterOfACoreWhateverTheyCost` catches both on a fake clock |
| `TestWhatAnEntryOnceHeldIsNeverReplayedAsAWrite`, `TestADamagedManifestBringsBackNoEntryThatWasReplaced` | **They had ceased to test,** since the front log kept their small records from Pebble. They now also run without it |
| `TestAPausedHolderDoesNotGoOnWithFollowersOnCopiedFiles` | Unchanged, but its breakage survived, and we did not trace what else stops that holder. A test of one Raft group catches it |
| `make stress` | It runs a case for each four processors, and starts the longest first. Cases and limits are the same |

The audit's scenarios of feeds no longer have the pause that let a holder hear of a commit before the last read. Their other pauses only space the faults.
The rows of [an earlier table](#made-strict-again) that say "still lacking" were not worked on here.

## The freezing of version 4
A release has no draft, so [what they demand of one](releasing-a-draft.md#the-fourth-release-is-no-draft) had to be said.

| Test | Change |
|---|---|
| `TestBadCommandsAreRefused` | A release leaves out the case of another draft, which it does not judge. A draft's build runs it as before |
| `TestNoLinkIsMadeWithAnotherDraft` | In a release it skipped itself. It now demands the link there |
| `TestADraftLeavesNoMarkAtAReleasedVersion` | It also pins the records of versions 3 and 4 |
| Two breakages of drafts | They also set `Released` back, so that there is a draft to guard. Both are caught |

## A second reading of the last four sections
By somebody who wrote none of these changes, from the diffs since b5aedd17. No test and no breakage of that commit has been deleted. The breakages were not run again.

| Test | Verdict |
|---|---|
| "large packets of one proxy" | **Easier, and left so.** A wait of 2 to 4 s passes as an open bug. A wrong answer, a missing one or any second complaint breaks its pattern, and still fails |
| The simulator's limit after the faults | **Easier, and left so.** The extra time goes to the last busy client, which need not be a listing, and adds up the pauses of all listings. It should go only to a listing, for its own |
| `FuzzDrawnPrograms` | **Easier, and left so:** a twentieth of the programs in `make fuzz`, and of those that its seed draws |
| The two tests without the race detector | As strict in the gate. The race detector no longer sees their cases |
| TIME-1 | As strict for a request that has been sent. A proxy that is slow to accept, or to take a large body, no longer breaks it |
| `TestAQueueThatAnotherWindowHasMetHoldsRetriesBackForTwiceTheTrip` | As strict. It is newer than b5aedd17, and its exact count has followed a rule of 4c448422. Nothing in it bounds the trip: see [bug 2930](bugs/bug-2930-a-paused-proxy-holds-its-retries-back.md) |
| The tests of drafts | As strict in a draft's build, and stricter in a release |
| The audit's lease | As strict. It begins earlier, but where the API says, and the busy key takes away the slack |
| The two breakages of the share for hellos, and that of copied files | Their new tests are narrower. The old tests are unchanged, but nothing now shows that those can fail |
| The stories of visitors, of costly calls and of a lost region, the floods, Pebble's two, `archive` | Stricter |
| The rest | They add cases, move, or follow a name |
