# A sudden tenth

## The problem
`sudden-tenth` kills a random tenth of the proxies at one instant, for 45 s. The goal is no wait over 10 s. A shelf that loses three of its five voters misses that.

## How likely that is
A shelf loses a hypergeometric number of voters, wherever they are. So placement cannot change how many shelves are stranded on average, but only in how many runs.
Each cell has the shelves in a run, and then the share of runs that strand any: under the controller's layout, and under copysets. `fletch-lab strand` drew 20,000 losses.

| Voters | 40 proxies | 150 | 400 |
|---|---|---|---|
| five | 0.16; 12%, 3% | 1.08; 63%, 20% | 3.2; 95%, 49% |
| seven | 0.02; 1%, 0.3% | 0.30; 21%, 4% | 0.98; 56%, 14% |
| nine, by arithmetic | none | 0.08; at most 7%, 1% | 0.29; at most 25%, 3% |
| five, of which any two may serve, by arithmetic | 0.002 | 0.05; at most 5%, 1% | 0.16; at most 15%, 3% |

Every proxy holds a shelf, so 400 proxies need at least 80 sets of five voters. Copysets have just those, and still miss in every second run.

## Seeds
The timed simulator played these with checked histories, and a twentieth of each sale. Its timeline now names the shelves that a fault leaves without most of their voters.

| | Seeds | That strand a shelf | The others' worst p99, and longest checkout |
|---|---|---|---|
| `sudden-tenth`, 10 regions of 4, `--scale 0.002` | 101 to 120 | 3: 106, 107 and 116 | 898 ms, 1.2 s |
| those three, with `--replicas 7` | | none | 863 ms, 1.3 s |
| `sudden-tenth`, 15 regions of 10, `--scale 0.004` | 201 to 204 | all 4, with one or two each | |
| those four with `--replicas 7`, played only to 50 s | | 2. In 203 it was the sale's own shelf | |
| `crash-waves`, 15 regions of 10 | 201 to 204 | none | 307 ms, 0.9 s |
| `sudden-tenth`, 10 regions of 4, at 2bcd26dd | 301 to 320 | 4: 303, 314, 315 and 317. In 315 it was four shelves | 874 ms, 1.3 s |
| `crash-waves`, the same | 301 to 320 | none | 327 ms, 1.0 s |
| `region-loss`, the same | 301 to 320 | none | 332 ms, 2.0 s |
| `rolling-deploy`, the same | 301 to 320 | none | 477 ms, 1.4 s |

Every seed that missed the goal had a shelf that had lost most of its voters at one instant. In the five whose timelines we read, it served by itself 2 s after they were started, and the backlog was gone a second later.
On 150 proxies, 0.4% to 2.9% of the phase's operations waited over a second.

## Why two voters cannot serve
> A: three voters die. B: the other two are cut off for a moment, the three confirm a write to a client whose proxy is among the dead, and they die.

All that run have the same logs and memories in both. So a shelf that goes on by itself without any two voters cannot also go on without any three.
Starting one of the dead again does not help while the other two and that proxy are down, since [its disk may be a copy](bugs/bug-33-restart-after-a-lost-region.md#the-bounds).

## Options
| Option | Verdict |
|---|---|
| Copysets | Not built. They halve the runs that miss, and double the shelves in each. Every commit takes 4 ms more on 400 proxies, and 9 ms on 40 |
| Seven voters | `--replicas 7`, for those who expect such a day. It is not the default, since it takes 40% more copies and messages, and still misses in over half of the runs on 400 |
| Commit on four of five, so that any two have every write | Not built, and the only one that is near the goal at five copies. Two voters at home and two in the nearest region make four, so a commit is still one round trip. But two deaths would stop a shelf until the atlas had agreed on a smaller quorum, and today no failover needs the atlas |
| Serve on two sure voters and one that has restarted, once every other proxy has answered as a witness | Not built. It would end the wait if just three die and only one returns. Here other proxies are dead too, and all return together |
