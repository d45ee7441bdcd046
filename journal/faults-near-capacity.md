# Faults near the capacity, and the gate's overflow

**The problem.** `fletch-lab overload` asks that six proxies at 90% of their capacity answer everything through a kill or a cut, with admitted checkouts at a p99 of 3 s, and are normal 7 s later.
[Its one run](a-weak-holder.md#what-is-left) took 16 s after a kill, and did not recover from a cut. **That goal is still missed near the capacity.** This is why, and what was mended on the way.

## Which capacity?
Two searches ran side by side on a quiet machine, with a core for each proxy. One found 17,920 a second, and the other 28,197. The first missed a step by failing a tenth of its attempts, and then served 24,000.
On three cores of a busy machine, a search named 17,685, though no step served over 15,800 without a backlog to draw on. The last step that holds counts, even after one that has not.
So "90%" has meant anything from 57% to over 100%. The search was left as it is.

## The runs
Real proxies with a core each, TLS and JWTs, on a quiet machine of 32 cores. Each cluster had ten cores for its load, and every history held. *Before* is 7d536c48, and *after* has the changes below and those of [fitness](fitness.md#only-a-sale-stays-on-a-bad-host).
The first four rows were played in turn, and the others side by side. A cell has a figure for each run.

| Offered a second | Fault | | Normal after, s | Never answered | Admitted checkouts: p99, ms |
|---|---|---|---|---|---|
| 16,100 | kill | before | 0; 0; 0 | none | 413; 362; 291 |
| | | after | 1; 0; 0 | none | 480; 309; 278 |
| | cut | before | 6; 2; 0 | none | 638; 622; 779 |
| | | after | 2; 0; 0 | none | 963; 966; 735 |
| 25,400 | kill | before | over 20 | none | 480 |
| | | after | over 20 | none | 441 |
| | cut | before | over 20; 18 | 11,059; 969 | 1,249; 1,007 |
| | | after | over 20; 16 | 5,891; 174 | 1,186; 714 |

The changes do not move the recovery. At the higher rate they halved what waited after a cut, and doubled it after the one kill, so these runs are too few to show a gain or a loss.

## The trace
This is from each proxy's metrics, every 2 s, with two proxies to a core on a busy machine that sustained about 15,000 a second. One run of each.

| | Normal after | An operation: before the fault; after it, µs | Served after it, a second |
|---|---|---|---|
| a cut at 12,600 | 2 s | 191; 191 | 13,000 |
| a cut at 15,300 | never | 170; 236 | 12,200 |
| a kill at 15,300 | never | 173; 251 | 11,500 |

**Fletch's share.**
- **A region of two has no room for a fault at 90%.** After a kill, one proxy is asked for 180%. After a cut, the next region is. Their gates refuse over 1,000 a second each.
- **A backlog makes an operation two fifths dearer,** so the fleet then serves less than it is offered. Refusals, copies after a second and new connections all rise, and objects migrate after their shoppers and back. We have no profile that divides the cost among those. The kill's overload also brought three more elections.
- **The refused come back late.** Turns are given at a sixth of the pace, for up to a minute. Once the load had ended, 50,000 operations waited beside idle proxies, and came back at about 1,000 a second. The lab gives up after 30 s, so that is where the unanswered come from.
- **A diversion doubles the only neighbour's load.** One proxy sent all its clients next door before any fault, and served next to none while its neighbour refused 1,700 a second. A word of room counts for 5 s, even if that neighbour has since said that it is full. Keeping each neighbour's latest word is the next thing to try.

**The generator's share.** It is prompt until a backlog has formed, and then runs out of connections. At 25,400 a second it held back 87,000 to 507,000 operations, and was up to 10 s late at p99. It closed up to 31,000 connections, and the proxies paid for the new ones.
So it deepens a collapse, and did not begin one. Real shoppers who turn to another proxy would dial too.

## Two wrong inputs at the gate
[Bug 1302](bugs/bug-1302-a-first-request-overruns-its-timeout.md) noted that 4% of attempts at a starved proxy heard nothing for 5 s. That came with 3be8834a, which [sends the refused to a neighbour](surges.md#what-was-changed).

| The decision | Its wrong input | Now |
|---|---|---|
| Whoever is unread for 10 s gets half of each slice | that a refusal only costs work, and keeps its client away. One who is served next door is back at once, so the crowd never thins, and the newest are always read first | half a second, while a neighbour has room |
| Each refusal takes the next turn | that its client will use it. Thousands a second went next door, so the next true 429 asked for up to a minute | those take none |

The bed was six real proxies on a busy machine. One shared its core with three busy loops, and 4,000 clients began every write there, without a pause, for 15 s. They followed a 503 to the neighbour, and heeded a 429. No answer was checked.

| | Heard nothing for 5 s | Writes that ended | Their p99, s | Asked back after the run's end |
|---|---|---|---|---|
| just before 3be8834a | 0 | 77,932 | 6.4 | 1,471 |
| b5aedd17, four runs | 2,345; 0; 0; 455 | 93,014; 76,142; 79,833; 73,995 | 5.2; 10.6; 12.0; 11.7 | 0; 2,257; 2,933; 2,836 |
| the first change alone | 0 | 91,012 | 6.7 | 2,788 |
| both, four runs | 0; 0; 0; 0 | 98,292; 86,682; 95,925; 72,313 | 3.9; 9.8; 3.7; 6.5 | 1,182; 1,758; 1,158; 2,100 |

The last three runs of the second and fourth rows were in turn. The p99 counts a write that was asked back too late with its wait until the end.
We did not build cc0da9d5 or the other commits in between, and 3be8834a itself ran only at a lighter load, where all heard in time. So the commit is named by its mechanism.

**The price** is that the chores' share is no bound while a neighbour has room. On the gate's model, at three times its capacity, everybody hears within a second, and it serves over 60%, against 83%. At four times a few are late again.

Our wrong guess was that a 503 earned its connection no credit with the throttle. It does.

## An open question: two failovers beside a sale
Twelve proxies and their generator shared eight cores of a busy machine. A sale of 9,000 operations a second had its holder stopped for 70 ms in every 100, for 6 s. The holders of two other events were then killed, 4 s apart.
These are the shares of operations that waited over 1 s in those last 8 s. The builds ran in turn, and all histories were right.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 23c43b2b | 30% | 66% | 1.0% | 3.3% | 4.6% |
| b5aedd17 | 0.04% | 0.06% | 0.02% | 0.04% | 25% |

**The newer build was worse in four pairs of five.** But the machine's load swung, the builds did not always lose the same proxies, and some runs were slow before any fault.
That build still had [the lineup](calls-that-are-no-guests.md#the-lineup-was-taken-out), and also holds retries back. This repeats it:

```sh
bin/fletch-lab run lab/plans/two-failovers.json --regions 4 --proxies 3 --jwt none
```

We then ran four builds at once, on eight cores each, which filled every one of them even before the faults. All histories were right.

| Seed | 9861 | 9862 | 9863 |
|---|---|---|---|
| b5aedd17 | 75% | 28% | 53% |
| 23c43b2b | 80% | 0.7% | 46% |
| 5ed3a3f2, which has no lineup | 82% | 0.4% | 14% |
| The same, with no retry held back | 77% | 1.3% | 46% |

Here the older build was no better. Last, two builds ran side by side on an otherwise idle machine, with 16 cores each, and changed places each time. Everything was answered, and right.

| Seed | 9865 | 9866 | 9867 | 9868 |
|---|---|---|---|---|
| b5aedd17 | 0.07% | 0.01% | 1.2% | 0.01% |
| 5ed3a3f2 | 0.15% | 0.01% | 0.03% | 0.01% |

**So no regression shows** without the lineup.
