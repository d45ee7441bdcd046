# The tests that have changed since 52a7f88

A fault test is never eased. So somebody who wrote none of these changes compared every test function of 52a7f88, and of its review, with its successor.
The same went for the simulator, the lab's checkers, `spec/check.sh`, the breakages, and the promises of the documents. Renamings and added demands are not listed.

## Eased, and strict again
| Change | Now |
|---|---|
| For 12 s after any thaw, the simulator allowed any lag of `ctx.now`, and checked no stream's age or silence | It allows only the length of the freeze, and no silence. Even that breaks promises: open bugs [160](bug-160-ctx-now-after-a-freeze.md) and [161](bug-161-late-stale-after-a-freeze.md) |
| `TestAnotherCallerPassesAFloodThroughManyOrigins` was dropped while it failed | It is back, and passes since the fix of bug [162](bug-162-flood-through-many-origins.md) |
| Strangers' floods moved to another address than the honest client's | A second client has the flood's address, an open connection and the same limits. All ten tests pass. New connections from one address have always shared a turn |
| The restart after a lost region moved from 15 s to 6 s | The wait that it tests is over by 15 s. `TestARestartSoonAfterARegionIsLostStopsNothing` keeps that time, and demands that nothing stops |
| The 90 s to settle count from a dead proxy's last late report ([bug 65](bug-65-settle-limit.md)) | That is right, but no longer holds for a proxy that has exited as removed |
| `make test` began to skip the heaviest tests, and CI still ran that target | CI runs `make test-all`. No test has gained any other skip |
| `recover-atlas` "loses nothing" became "loses no object" | Bug [164](bug-164-recovery-loses-a-deploy.md), since fixed |

## Justified by a rule that has changed
| Change | Why it stands |
|---|---|
| The simulator's operator, `confirmForTheLost`, also in the tests of recovery | She acts only if a voter is lost for good and the old quorum is present, and never on an old disk. No check of answers has changed. But she is needed where nobody was, which is open bug [33](bug-33-restart-after-a-lost-region.md) |
| The simulator's operator `confirmFounder` | A first proxy that restarts alone now admits nobody ([bug 136](bug-136-first-disk-founds-a-second-cluster.md)). She ends only that wait, once, and after the faults |
| Tests of unsure voters start the fifth, or confirm disks. `TestAfterAPowerCutFourOutvoteOneOldDisk` is gone | Four unsure voters lost a write ([bug 1](bug-01-two-old-disks.md)). The tests now demand that four elect nobody |
| `TestGivingUpALostVoterEndsTheWaitForIt` is gone | What it demanded lost a write. Its faults are a case of `TestTheStatusLeadsOutOfEveryWaitForUnsureVoters` |
| `TestAnEmptyReplicaDoesNotVote` is gone | One may now complete all voters. Three tests demand that it counts in no other way |
| Nine tests of reads allow a round trip to a quorum | [Bug 8](bug-08-frozen-holder.md). Those that a deaf holder cannot answer judge the value in place of the time, and still catch their breakages. The read behind large ones gets two round trips |
| `TestAFullCentreLeavesFurtherObjectsToTheNextShelf` has 120 readers for 40 | Readers that wait for a quorum do not fill a processor. It demands the same, and catches both breakages |
| The stories of markers read a cut whose shelves have not met, and the simulator tries such a cut again | It is no backup any more ([bug 10](bug-10-backup-not-one-moment.md)). They demand the same values, and catch their breakages. The simulator still merges it, and now demands one moment |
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
Since [bug 115](bug-115-shop-matched-by-number.md) the shop takes no others, and it rejected every checkout. The checker, the rates and the faults are unchanged.

**After that check,** seed 395099795863 (at e7fd6ef) failed by a fault of the new check for freezes. It put a request's deadline off by the length of a freeze as the drifting clock
would have measured it, 10.3 s, and not by the true 10.8 s for which its timers had stood still. It now uses the true length. Requests without a freeze are judged as before.

## A second check, from 0ad53797 to 9c1294c2
Again by somebody who wrote none of it, mostly by reading. No demand was eased. It agrees with the two notes above.

| Change | Verdict |
|---|---|
| The deaths in `TestAFollowUpIsRefusedAfterTwoDeathsUntilItHasNewCode` leave a crash's report | Justified: to blame a death without evidence was [bug 165](bug-165-innocent-follow-up-failed.md). On real processes, crashes and hangs must still fail, and now a kill for memory too |
| `TestAnEmptyReplicaDoesNotVote` | Justified, as above. Its successors judge whether anybody leads, and their rules have breakages |
| The import of 550,000 follow-ups must succeed | Justified: the refusal was [bug 185](bug-185-restore-of-a-full-shelf.md). The import is the same, and all must be pending after a backup and a restore. Bug 45's tests show that a full shelf works them off |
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
| `TestTheStatusLeadsOutOfAWaitForMostProxies` raises the version to what it is, and does not set CORS | Justified: that five of fifteen confirmed CORS was [bug 203](bug-203-restore-and-cors-confirmed-early.md). The new command too must be agreed, and stored by all that report. As before, its `obey` confirms disks without a token, so it cannot see a printed command being refused |
| `TestGoldenDataFoldersStillServe` confirms the disk first | Justified: that a copy served unasked was [bug 136](bug-136-first-disk-founds-a-second-cluster.md). The folder and the request are the same |
| `confirm` in the check of the promises falls back on `--data` | As strict about what follows a confirmation. Weaker in one respect: a refusal of the command that the status prints no longer breaks anything. Since [bug 202](bug-202-revoked-token-repairs-through-an-old-disk.md) that happens, in six proxies of which four return from a power cut |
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
