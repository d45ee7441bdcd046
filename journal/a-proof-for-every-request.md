# A proof for every request: an attempt that failed

**The problem.** [A request's date](dated-requests.md) lets a shelf answer on its permit alone. Three things follow from that:

- A majority that was frozen through its recovery serves a client that was frozen too ([bug 1254](bugs/bug-1254-a-frozen-client-reads-a-recovered-shelf.md)).
- It serves a revoked token whose owner dates her request falsely.
- A majority that is cut off goes on confirming writes until its permit ends, and a recovery may lose those.

**What was built.** The gate ignored dates. `admit` asked for a proof for every request, and `opensFor` no longer called `covers`.

**What it mended.** The test of bug 1254 passed. In the simulator, a cut-off majority's core had confirmed writes that came up to 7.85 s after the cut. With the proof it confirmed none that came after it.

**What it broke.** Six of 478 stories failed, and two of the twelve tests of `lab/timed` that ran. One story only pins the rule that was removed. These are the others, which pass without the change:

| Test | With the proof |
|---|---|
| `TestEveryFaultIsFeltAndSurvived`, in all seven faults | Before the fault, the p99 of regional reads rose from 111 to 158 ms. Its limit is 120 |
| `TestAFullProxySellsFirstAndRefusesBrowsing` | The median checkout rose from 422 to 468 ms. Its limit is 440 |
| `TestAHolderTooSlowForLeasesCanBeRead` | A read was refused at a holder whose messages take 700 ms |
| `TestUnderPullAHotObjectStarvesNoneOfItsWriters` | 53 attempts failed, where none may |
| `TestARetiringShelfHoldsUpNoWriteOnNarrowLinks` | A write waited 310 ms. Its limit is 300 |
| `TestNothingIsAnsweredBeforeItCommits` | A read took more than a round trip to the nearest region |
| `TestHeartbeatsPauseWhileEntriesKeepTheLease` | A replica got 200 heartbeats in 2 s, where it may get one |

It was not run on real processes.

**Why no tuning will do.** The refusals and the heartbeats may be curable, but the longer wait is not. A shelf can be recovered after the loss of two regions, so its quorum's two regions may both have been frozen.
Nothing inside them can tell. So every answer must wait for a machine in a third region, however far that is. The proof already asks just the shelf's own voters.

**What is left to try.** Accept that wait as the product's speed. The tests above then need new limits, and the first page can no longer say that most writes wait only for the nearest other region.

## What no proof would end
The seconds for which a cut-off majority confirms writes are thus a choice. That a recovery can lose writes of any age is not:

> A: two voters are dead, and the other three must confirm writes. B: the two are only cut off. Later the three are destroyed, and the two come back.
> The three see the same in both, so they confirm in B writes that no survivor has.

## A proof for the status
A proxy that is cut off shows its status and metrics to a revoked token. To refuse those without a proof was tried too. A minority then could not tell its operator how to go on, and `TestAMinorityGoesOnOnlyAsANewCluster` failed.
No design can both refuse that token and explain every outage to an operator's token:

> A: most proxies are destroyed, and the operator's token is good. B: they are cut off, and have revoked it.
> The rest see the same in both. They must explain the outage in A, so they do in B.
