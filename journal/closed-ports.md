# Acting on a closed port, and what else a failover cost

This follows [beats](beats.md) and [missed voters](missed-voters.md). Three goals were still missed: `crash-waves` passed two seeds of five, a real failover took 1.2 to 1.3 s where the simulator said 0.6, and `stutter` left operations unanswered.
Figures are of single runs, and simulated unless they are called real. The simulated histories were not checked, and nor were those of the traced real runs.

## Crash waves
We traced the three seeds that failed. In 31 and 35 two voters of a shelf died in one wave, and a third 2 or 4 s later. A replacement took 2.3 to 2.7 s, or 4.5 s if the new atlas was lost with the tree's root.

**The wrong input.** The controller learned of a death by missing two reports. But a killed proxy's neighbours know within milliseconds, since its port refuses them.
They now report that at once, and the silence counts from then. The controller still waits for most proxies to report, so that it cannot be in a minority.
That took up to a second, because every new atlas put all reports in step. Each proxy now keeps its own part of the second. A replacement ends 1.25 to 1.75 s after the kill.
The atlas's voters go by the same rule as a shelf's, and so does the pacing of moves.

400 proxies with all 2.2 million objects, at 10,400 operations a second, which is a fifteenth of the load. Only the phase of the faults counts, so the whole workload's shares would be half of these.

| Seed | Over 1 s | Longest wait | Redundant again |
|---|---|---|---|
| 41 | 0.00% | 0.78 s | 2.1 to 2.5 s |
| 42 | **0.47%** | **16.4 s** | |
| 43 | 0.00% | 0.93 s | 2.0 to 2.5 s |
| 44 | 0.00% | 0.83 s | 2.2 to 3.9 s |
| 45 | 0.00% | 1.37 s | 2.2 to 2.7 s |

In seed 42 the second wave killed the atlas's leader too. Its lease and election took 0.9 s, so the replacements ended 0.5 s after the root had died, and three shelves stopped. That misses the goal of 1.5 s, since their voters did not die together.

By counting sets of voters, about a third of all runs should lose three of some shelf in one wave. Seeds 32 and 35 now do. So five seeds without that were lucky.

### Three tries to be quicker, all taken out
Two voters of a shelf are killed, and a third some time later. The table has the longest gap that still stopped the shelf, in a story of 16 proxies, over five to eight seeds.

| Commit | One of the two leads the atlas | Neither does | |
|---|---|---|---|
| today's rule | 2.2 to 2.8 s | 1.1 to 1.7 s | |
| "Have a new controller act on a closed port at once" | 1.8 to 2.3 s | not run | Planning as soon as all had reported added nothing |
| "Skip the wait for reports while several ports are closed" | 1.8 to 2.2 s | not run | A firewall that cuts off a minority closes ports too. Its controller then moved voters, the majority's recovery of the atlas lost that plan, and the simulator's checker failed in three seeds of four |
| "Count pings as signs that most proxies are in reach" | 2.0 to 2.4 s | 0.7 to 0.9 s | That story still failed in one seed of 16, and in none with today's rule |

The workload's gap is 2 s, and **seed 42 stopped shelves with each of the three.** With the last, the plan reached the shelves 1.6 s after the kill, and two learners in turn need about 0.6 s more. Most of what is left is the atlas's lease of 0.9 s, on which revocations rest.

We also played ten fresh seeds, 51 to 60, with a tenth of the objects and the first or second of those changes. Six had no checkout over 1.1 s. The other four waited 15 to 21 s, with 0.05 to 0.25% over 1 s, so seven of ten met the goal of 0.1%.
We traced three of the four, and in each a shelf lost three voters in one wave. No haste helps against that.

`spec/voters.pml` now covers the atlas's own change of voters, with `OWN_PLANS`. It holds for a plan at any moment, in up to 4.3 million states. It has no recovery of the atlas.

### What we did not build
**A stranded shelf still waits for dead [witnesses](witnesses.md),** up to 8 s after its own voters are back.

| Option | Why not |
|---|---|
| Ask all witnesses as soon as the outage begins | The three may only be cut off, and commit more after a witness has answered |
| Take closed ports as proof that they were dead by then | A firewall closes ports too. The promise would rest on a hint |
| A witness that has testified passes on no later answer, until the atlas's leader or most proxies know of it | It seems sound, but is a new protocol that needs a model. It would shorten one shelf's outage from 22 to 14 s, in a fifth of the runs |

**A healthy shelf still waits for a stranded partner,** if its own leader was one of that partner's three dead. That is no rare case: the leader is the partner's second voter at home.
Only the dead know which objects went by express. The cure is to tell the giver's own neighbour of each express parcel before it leaves, so that a new leader could ask either. That puts a further hop and two messages into a regional checkout on every good day.

## The other 600 ms
We had origins log the trace of every slow operation, on real processes.

| Cause | Change | Gain by itself |
|---|---|---|
| A new leader sent all lent carts home at its first tick. The retries chased them there and brought them back | It keeps them for their requests, as if they had just come | two crossings, for a checkout whose cart had been taken before it ran |
| A retry or a late copy that had already run followed its cart home, and took a quiet block along | It goes empty-handed | longest checkout 737 to 558 and 772 to 564 ms in two seeds; nothing in two others |
| Voters waited out the lease of a leader whose port was closed | They do not, except in the atlas, and in a leader's first second | an idle holder: a write took 646 ms, and now under 300 |
| Followers looked at their timers every 50 ms | A tick comes when one is due | 25 ms on average (reasoned) |
| A beat had the leader's delay added, which is 4 to 7 ms even when all is calm | It is at least three delays | 25 ms (reasoned) |

`lab/plans/holder-fails.json` on 40 proxies, the sale's longest checkout in ms:

| | Paused | Killed |
|---|---|---|
| simulated, before | 580 | 600 |
| simulated, after | 536 | 516 |
| real, before; the host stole much time | 1,218 | 1,304 |
| real, without the second and last change; three runs on such a host | 1,287, 942, 812 | 1,475, 1,263, 729 |
| the same, one run on a quiet host | 633 | 622 |
| real, all changes, but two clusters side by side on 16 cores each, where calm checkouts took up to 490 | 970, 974, 690 | 910, 947, 903 |

**So 600 ms is met only in the simulator.** The quiet run's 633 were: 140 before the pause, 140 of patience, 60 for the election, 95 for the news, and 200 for the retry. A large process that is killed closes its port only after 100 ms or more.

One tail is left. A holder that resumes passes on requests that are seconds old. Being the oldest, such a copy may keep a block while it chases its cart, and one checkout in 2,400 then took 840 ms.

**At four fifths of capacity** (`holder-killed.json` on 18 proxies with `--slowdown 3.2` and little other load: 6,400 a second, where 8,000 are served and 9,000 are not) the shelf was open after 0.21 s if killed, and 0.25 s if paused.
The longest checkouts took 1.57 and 1.77 s, against a goal of 1.5. Each had been refused by the window of the neighbour that inherited the shoppers, and told to come back in a second.

**The death of a neighbour** stalled the calls of `fletch-lab crowd --failover` for 0.4 to 0.6 s. We guessed that this was the lease, and were wrong: the shelf was open after 40 ms.
Those calls have no date, so each waits for a proof, and each proof waited 300 ms for the dead voter. It now asks all proxies at once. Seven small real runs then stalled for 39, 44, 52, 144, 239, 441 and 447 ms.
In the one slow run that we traced, the first candidate had too short a log, which the world's delays make unlikely. After a silent death undated requests still wait.

## Needless elections
| | Before | After |
|---|---|---|
| `stutter`: elections; unanswered | 1; 1,875 | 0; 0 |
| its checkouts' p99 in the first 5 s; in the next 20 | 637; 606 ms | 1,575; 216 ms |
| `stolen-time`: elections; handovers; p99 | 0; 20; 282 ms | 0; 17; 276 ms |
| `stolen-time`, real, on 16 cores | not run | no election, but a p99 of 4.7 s |
| a surge to 21,000 a second on two cores, real | 11 | none in four runs of 35 s; 2 and 8 in two whole runs |

The unanswered operations were the stuttering proxy's own shoppers. Its core would have sent them elsewhere, but its door came first, and a 429 tells a client to stay. Such a proxy now diverts, which comes before the door.
The election of the first row was a lucky one: a handover takes 1.5 s to come about.

**The surge's elections are not cured.** That load is far beyond those proxies: rounds took up to 0.8 s, and under a tenth was answered. The few campaigns that we traced followed over a second of silence at the longest beat, so short beats are probably not their cause.

**Stolen time is not noticed on real hosts.** On 400 real proxies, some machines lost 35 to 45% to their hosts, and none called itself starved. A guest probably counts that time as running or queued, which is excused as load. That is [now judged](stolen-time.md).

## Faults that other timing brought out
Each was there before, and showed once reports and ticks had moved.

- [Bug 700](bugs/bug-700-a-held-up-heartbeat-told-the-time.md).
- Two recoveries of the atlas that began together each got the turn at half of the proxies, until both timed out. The one at the older proxy now goes first.
- Proxies that the atlas calls absent did not tell each other of outages.
- A proxy whose hub was silent could poll the others a tick after its lease on the atlas had ended.

One is left. In `TestTwoRecoveriesAtOnceThatGiveEachOtherUpEndInOneCluster`, 3 of 40 other seeds before and 7 after end with a member that the winning atlas does not name. Both operators there wrongly say that the other's proxy has stopped.

## What it costs
A killed proxy's replicas are copied unless it is back within about half a second. A firewall that refuses most voters their leader can cause an election without a silence. A good day pays nothing.

## Rules and numbers
We again did not end with fewer. The atlas's own wait for a voter, the second way of refusing a starved proxy's clients, and `beatWindow` went.
Rules came for a closed port (the lease, the report, the proof and large writes), for a request that has probably run, for the turn to report, and for the faults above, with the number `heldUp`.
