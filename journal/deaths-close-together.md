# Deaths that are close together

## The problem
A shelf stops if a third voter dies before one of the first two has been replaced ([bug 1309](bugs/bug-1309-deaths-two-seconds-apart.md)). [Three earlier tries](closed-ports.md#three-tries-to-be-quicker-all-taken-out) each gained too little alone.
We printed the time of each step, in a story of 15 proxies in which two voters are killed, one of them the atlas's leader.

| Wait | Change | One is replaced after |
|---|---|---|
| A closed port was reported once, to the dead leader. The new one waited 3 s for the dead proxies' reports | It is reported to the new leader too, and counts from before its term | over 4 s before, then 2.26 |
| A version for the atlas's own voters went first. Plans waited for their turn of 250 ms | Nobody is missed until all have reported, and then the plan is made at once | not measured alone |
| A learner needs two heartbeats, which are 200 ms apart | One at every tick, while a voter seems dead | 1.81 |
| The atlas's voters reported before their leader had begun its term, and so in vain. The next report came up to a second later | Five reports a second, for a second after a closed port or a new leader | 1.55 to 1.7 |

The first three rows are of one seed. That seed was lucky in the timing of its reports: with eight others, the third row was 1.7 to 2.4 s. So the fourth change is the largest after the first.

| Eight seeds | Before | After |
|---|---|---|
| One of the two leads the atlas | 4.65 to 4.86 s | 1.55 to 1.7 s |
| Neither does | 1.26 to 2.26 s | 1.05 to 1.2 s |

This simulator tells of a closed port once. Real proxies dial again, so their 4.7 s was less.

**No guard is weaker.** The controller still waits until most proxies have reported since it heard of the closed port. Only the half second that lets a quick restart pass counts from earlier.

## What is left of 1.65 s
| | |
|---|---|
| the atlas's lease and election | 0.85 s. Revocations rest on that lease |
| the news, and the farthest proxy's report | 0.25 s |
| the plan's commit | 0.2 s |
| a learner, its snapshot, and the joint change | 0.35 s, and more for a large shelf |

Only a shelf that replaces voters without the atlas could be much quicker. A recovery's fence rests on the atlas's knowing every member, so we did not build that.

## Twenty seeds of four bad days
The timed simulator played seeds 101 to 120 with checked histories. It had **40 proxies** in ten regions, `--scale 0.002`, and a twentieth of each sale, since 400 proxies take ten minutes of a processor for each seed.

| | The worst phase's p99 of checkouts | The longest wait | Seeds that missed 3 s and 10 s |
|---|---|---|---|
| `crash-waves` | 334 ms | 1.1 s | none |
| `region-loss` | 490 ms | 2.2 s | none |
| `rolling-deploy` | 471 ms | 1.3 s | none |
| `sudden-tenth` | unanswered | over 30 s | 3: seeds 106, 107 and 116 |

In those three, [one kill took most of a shelf's voters](a-sudden-tenth.md). **This says little of 400 proxies,** since a wave of `crash-waves` kills at most two of 40.
So we also counted, in 2,000 draws on the controller's layout for 400, how often one wave takes most of a shelf's voters:

| | Five voters | Seven |
|---|---|---|
| `crash-waves` | 28% of runs, 0.37 shelves a run | 4%, 0.05 |
| `sudden-tenth` | 95%, 3.2 | 55%, 0.93 |

No haste helps those. Such a shelf waits until its voters return, after 12 or 45 s, since the dead may have a write that nobody else has.

The audit's `three-deaths` broke LIVE-4 in 3 runs of 12, on a full machine. One was [bug 2504](bugs/bug-2504-two-dead-holders.md). In two, a shelf had changed a voter since the scenario had looked, and so had lost three. That is a young cluster on a busy machine: its first round trips are too long, and when they are corrected, another region is the nearest.
Of three starved clusters, two moved the voters of three and of six shelves within 5 s of settling. Of three others, none did. The scenario now waits for steady voters.
