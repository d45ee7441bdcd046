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
