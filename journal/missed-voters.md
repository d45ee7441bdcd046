# A dead voter is replaced in two seconds

## The problem
Voters were replaced once their proxy was absent, after 9 s. The three waves of `crash-waves` are 4 s apart, so they counted as one, and nearly every run stranded a shelf for 14 to 17 s.

## The wrong input
The controller's own clock cannot tell a dead proxy from a cut, or from its own stall, so it must wait long. The reports of a proxy's neighbours can.

| Option | |
|---|---|
| `--replace-after 2s` | It also hastens adoptions, and copies a whole region that is cut off for 3 s |
| Seven voters | 26% more processor time, and one seed still waited 14.8 s |
| **Measure silence by the neighbours' reports, and let a neighbour take the place** | A region that is cut off has no such reports, so it needs no rule of its own |

Stories found two holes in the first version. A controller that had just been cut off with a minority acted before it knew that it was outnumbered.
And a shelf that had lost three voters got a plan which it could not follow. So most of the roll must have reported since, and the shelf's leader must miss the voter too and have a quorum.

## Results
400 simulated proxies at `--scale 0.02`, with a sale of 600 a second, so not with all objects. Seeds 23 to 27 are of the first version.

| Seed | Over 1 s | Longest |
|---|---|---|
| 26, before | 1.27% | 17.3 s |
| 23 to 26 | 0.002 to 0.019% | 1.1 to 1.5 s |
| 27 | 0.049% | 15.5 s. A shelf stopped at the last wave, and served within 2 s of that wave's return |
| 33 and 34 | 0.003 and 0.013% | 1.1 and 1.2 s |
| 31, 32 and 35 | **0.43, 0.57 and 8.6%** | 14.6 to 17.8 s |

**So the goal, under 0.1% in four seeds of five, is missed:** only two of the five fresh seeds met it, with the final code. We did not trace the others. By their lists of victims, 31 and 35 lost the tree's root
2 s before or after two proxies near it, which is sooner than a replacement ends, and 32 may have lost three voters at once. In 35 it was the sale's own shelf.
Waiting for the leader's report may cost up to a second, and the pacing of moves takes a change for a repair only after 3 s. Those are the next two things to try. [A later entry](closed-ports.md) has the traces, and today's rule.

## What cannot be had
- **A stranded shelf also waits for other dead proxies,** since any may be the only [witness](witnesses.md) of a commit. It serves within 2 s of its last voter's return only if those are back too.
- **A healthy shelf still waits for a stranded partner, if its own leader died within about 2 s of that partner's third voter.** The four dead may be the only ones who know that an object moved.
  Later deaths cost nothing, since a stranded partner is dropped. Ending partnerships at the first lost voter does not help against deaths in one instant, so we did not build it.

## What it costs
Nothing while all proxies run. A restart or pause of over 2 s now copies that proxy's replicas, where one of under 9 s did not: about 20 MB for the sale's holder in `brownout`.
An operator who would rather not can raise `--replace-after`, since the wait is a fifth of that.
