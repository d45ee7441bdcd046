# Rebuilding recovery

**The problem.** [The first recovery](recovery.md) had more bugs than any other part, and the last three still lost data. Read together, most had one of three causes.

| Cause | Bugs |
|---|---|
| It asked live shelves in rounds while objects moved, and kept all that it had learned in one leader's memory | 39, 254, 266, 325, 329 |
| Each part of its plan served as soon as it had committed, so a successor that failed had to be recovered itself, with half a report | 300, 312, 327 |
| It judged IDs by their dates | 69, 313, 345 |

A fourth group is about which survivors count (336, 340, 347 to 349). Those rules are about the operator's word, and stay as they were.

**The design.** Fence once, fix the inputs in one version of the atlas, compute the plan with a pure function, and publish it in another version. `internal/core/recovery/doc.go` has the argument.
Two observations make it short. After the fence, being dead is stable: nothing joins or leaves that set. And a stable property can be read from any consistent cut, which backups already knew how to take.

## Options
These were weighed on paper. Only the last of each group was built.

**How to see what is alive.**
- *Keep the rounds, and only hide the successor.* That leaves the watches, the rule for a conclusive round, and a fetch that starts again with each leader.
- *Stop all moves meanwhile,* as TiKV pauses its scheduling. A second stranded shelf would stop every checkout that spans two shelves.
- *Forbid shelves to drop forwards, and read each once.* Every object then leaves a trail. But buckets move too and leave none, and a retiring shelf could not empty while an operator thinks.
- *Chosen: a cut, by the backups' markers.* It needs no halt, since no client's order matters here.

**What a shelf tells.**
- *Only the names in question,* as before. We took that for the cheap way. But the question, one shelf's names, goes to every shelf, which makes as many names as the cluster has. And it needs a round first, to find them.
- *Chosen: all its keys, in order, and no values.* The answer then depends on no question, so any replica can give any page. A merge brings all records of a name together, and each name is judged alone.

**Where the work is kept** (bug 329).
- *Files on the operator's machine,* as CockroachDB does. The HTTP route and an interrupted command would no longer finish by themselves, and both were promised.
- *Copy the inputs into the successor's log, and plan when a last entry is applied.* The planner would become part of the stored format, and run in one round.
- *A job on the proxy that outlasts its terms.* Each new leader would still fetch once, and hold everything in memory.
- *Chosen: the plan is loaded in order of name, so the last name is all the progress there is.*

**Approval.** A hash of the plan is not needed. Inputs never change and a successor has only one set, so the successor's number names the plan. Review is optional, because scripts rely on one command or one POST.
The plan is loaded before it is shown, so the cut can be dropped while the operator reads.

**A successor that fails** is thrown away, like any shelf that has never opened. One case is left. `recover-atlas` may lose the version that published it. If one of its voters is among the stopped, that one may have served,
so the successor is recovered in its turn, and the report says `incomplete`. Its log counts only if it shows that the successor has served, or if its own survivor is gone ([bug 411](bugs/bug-411-an-unpublished-plan-outranks-a-survivor.md)).

## Wrong guesses
- *A record with more moves always refutes a copy.* A directory's updates carry no marker, so it may have heard of a move after the cut. That rule would have revived living objects. Only a record that points to a lost shelf counts.
- *A copy in an outbox is alive.* Its taker may have passed it on to the lost shelf, with every record of that gone. So inventories have the lanes' numbers.
- *With whole logs for survivors, a plan loses and adds nothing.* Seed 1491 of the planner's test refuted that. If a name's reclaim is in entries that the survivor had not applied, it proves nothing (bug 344), and an older copy in a lost outbox
  comes back as `revived`. To call such a copy stale by its taker's numbers would lose an object whose give a deposed leader never committed. That is worse, so it stays, as the report's `rebuilt_buckets` warns.
- *A hidden successor can always be made again, so any news may discard it.* Its survivor may have died since. A tester found that and two more ways to lose writes within half an hour ([411](bugs/bug-411-an-unpublished-plan-outranks-a-survivor.md),
  [412](bugs/bug-412-a-leaving-voter-returns-unheard.md), [414](bugs/bug-414-a-worse-voter-erases-a-plan.md)). All were about which log counts, and none about the plan. The seeds have no operator who reviews, or starts voters by hand.

## What was measured
One run each, on a busy machine. "Before" is the first release.

| | Before | Now |
|---|---|---|
| Simulator, 100 proxies and 160,000 objects, of which 3,200 are lost: until they can be read | 18.7 s | 17.4 s |
| The same, until they can be written | 75.6 s | 17.4 s |
| The same, bytes of questions and answers | 32.7 MB | 10.4 MB |
| 12 real proxies, 100 MB lost, all links at 40 Mbit/s (bug 329) | 155 s | 97 s |
| Lines of the coordinator, the planner and their helpers, with comments | 1,708 | about 1,370 |

The old run happened to have no handover, so it does not show bug 329 itself. In the new one, a proxy found its links unfit four times. In both, two writes just after the end timed out.
We did not look into that; the successor then retires, which sends the 100 MB over the same links again.
Nothing was measured at 400 proxies or with millions of keys. By the simulator's 65 bytes for an object, 2 million would take 130 MB, and 20 million 1.3 GB. The successor judges at most 160,000 names a second, so that is at least 13 s, or two minutes.

With the real first release, on 12 proxies, the manual's way out of an upgrade worked both for a shelf that was lost half way, and for an upgrade that began during a recovery.

## What it costs
- Every key of the cluster passes through one proxy, twice: as an object and as a name.
- Each replica of each live shelf keeps its state at the cut until the plan is made. That shares all memory but what changes meanwhile, as for a backup. No shelf finishes retiring in that time.
