# Letting a small load take the paths of a large one

**The problem.** A seed has a few hundred operations, and visits share a parcel only from 2,000 a second on. With coverage on, seeds 1 to 210 of `6a070bc`
never queued a visit, passed one to a hub or filled a gate. Yet such code handles objects and receipts, and the history checker had never watched it under faults.

**The options.**

| | Why not, or why |
|---|---|
| Real loads in seeds | One seed in 50 has a rush of up to 4,000 writes, which reaches the credits. The hub needs 8,000 visits a second for several seconds, and a full work queue 32,768 requests. Not built |
| A struct with a field for each threshold | About 35 fields, far from the comments that explain them, and the simulator must hear of each new one. Not built |
| One divisor | The thresholds run from 8 to 16 million. Whatever brings a queue of 32,768 within reach leaves nothing of a batch of 64. Not built |
| **One function, which the core asks** | Chosen. A constant stays where it is, and is read as `Scale.Of(constant)`. The simulator raises it to a power between 0.2 and 0.45, which keeps the order of those that it lowers. It lowers all or only some, since a short queue shields what lies behind it |

A seed chooses by a threshold's value, so two with one value are lowered together. Times are not scaled, because leases and retries depend on each other.
With `--thresholds production`, seeds 1 to 100 kept their digest, so the change does nothing in production.

**What we got wrong.** Three things were mistakes of the new seeds. Each broke the check that everything ends within 90 s of the faults, and none gave a wrong answer.

- *Slow proxies for a whole run.* With rounds of up to 30 ms they were never fit, so the cluster never settled. Slowness is now a fault, and ends with the others.
- *A small limit on an origin's requests.* A page of a listing needs room for all its reads, so it failed for ever. That limit is not scaled.
- *Inventories in pages of 42 bytes.* A recovery fetches one page in each round trip, and seed 6 had got to its second round after 90 s. Pages are now scaled in KiB, and that seed is a test.

**Refusals crowded out work.** Before there were windows for each holder, this happened. Seeds 493, 919, 1074 and 1141 send 3,400 to 4,000 writes through windows of a handful, from clients that ignore `Retry-After`,
and do not end in time. We first called that a mistake of the seeds too. But with clients that obey it, and nothing else changed, three of the four pass:

| Seed | Refusals, and writes left at the end | The same if clients obey `Retry-After` |
|---|---|---|
| 493 | 1,112,048, and 2,078 | 76,164, and 1,506 |
| 919 | 1,340,595, and 1,677 | 32,347, and none |
| 1074 | 1,344,023, and 1,408 | 27,754, and none |
| 1141 | 1,317,861, and 1,829 | 26,981, and none |

So those three windows are wide enough, and it is the cost of refusing that keeps the work from ending, as in production ([overload](overload.md)). For a while, a seed with a rush
did not draw low thresholds. With windows it does again, and all four pass with their clients unchanged: at 9136699, seed 493 has 8,042 refusals with a `Retry-After`, and seed 919 has 5,191.

**Three writes in a round of 50 ms.** At 8875be4, three seeds of 50,000 did not end in time, and had shelves away from home. We first suspected a window that stayed shut, or a proxy that stayed unfit.
But all three did about 60 writes a second to the end. Refusals made each of the holder's rounds as long as the simulator lets it be, and the work queue gave each the same lowered room.
The table has the simulated length of each whole run, tried once. The checks that follow a rush are part of it.

| Room in a round | 1799324008 | 1799327076 | 1799348217 |
|---|---|---|---|
| fixed, and lowered to 3 writes | fails | fails | fails |
| fixed, and not lowered | 29 s | 30 s | 41 s |
| at least a write for each refusal of the last round | 57 s | 39 s | 78 s |
| **at least a read for each** | 74 s | 52 s | 98 s |

The second row confirms the cause, but it would only spare the seeds. The third would let a burst of refusals make the next round several times as long as they did. The last changes nothing in production below 897 refusals in one round,
and has not been measured there. With it, the three backlogs end 44, 28 and 53 s after the load stops. Twelve other seeds with such a rush and the lowest thresholds took up to 71 s, and now take up to 45 s.
Shelves can leave home in such a seed because the simulator does not report a round's `Effort` as processor time, so a full proxy takes itself for starved.

**A shelf with room for seven waiters.** Seeds 1690668148 and 1690674414 run under `pull`, where a backlog meets on one shelf. At 9136699 they did not end in time. We first blamed the windows, since a dropped request keeps its place there.

| Tried, once each | Operations left at the end of each |
|---|---|
| nothing | 16 and 385 |
| no windows under `pull` | 12 and 358 |
| overdue requests do not shrink a window | 103 and 372 |
| a request without room is parked | none, narrowly, and 416 |
| no meeting on one shelf | 625 and 333 |
| a full shelf has room for 2 of each origin | none and 97 |
| a full shelf has room for 16 of each origin | none, after 47 s and 60 s of the 108 s allowed |

We first kept the last row, with a 16 that the simulator did not lower. But it stands for an origin's first window, which these seeds lower to 2, so that only raised the test's limit. It is now lowered with the window.

The trace of 1690674414 then showed that the backlog did not meet on one shelf at all. Its operations shared one object, and each had up to 15 others. Each went to the shelf of its most travelled
object, which was seldom the shared one. After 80 s, requests were still addressed to nine shelves, which took the objects from each other. We tried other choices, with the room lowered.
The figures are the simulated seconds of a whole run, once each. The rejected choices were quick edits, and were not kept. The last two seeds had failed earlier for want of room.

| A starving operation goes by | 1690674414 | 1690668148 | 1690673294 | 1690681660 |
|---|---|---|---|---|
| the most travelled of the jammed objects that its shelf lacks | fails at 108 | 96 | 74 | 108 |
| the one of those that most starving requests have needed | 102 | 94 | 55 | 133 |
| **the same, also among the jammed objects that its shelf holds** | 62 | 89 | 47 | 104 |
| the most needed of all its objects | 67 | 82 | 41 | 100 |
| its first object | 60 | 74 | | |

The first object wins here only because these seeds put the shared one first, and [it loses where they do not](pull.md#a-backlog-at-400-proxies). Counting all objects needs a second table, and could
choose an object that a region uses much but nobody waits for. The split does not need low thresholds: in `TestStarvingOperationsMeetAtTheObjectThatMostOfThemNeed`, the busiest shelf ran 224 of 600 operations, and now runs 584.

**A page that never ended.** At 3fc99d0, seed 1002597274086 asked for the same page 25 times. We guessed that its reads starved at low priority, but in the last five tries none expired in a queue. They were dropped at a full one,
which had room for 8 beside the 12 of a round. A page now keeps what it has read. That changes the seed's earlier history, so we also switched it on only after the third failure: the listing then ended in three pages.
We did not try sending the reads through the windows. That would avoid most drops, but a window starts at 16, so a page of 1,000 keys on one shelf would need six round trips even in an idle cluster.

**Twelve waiters, for a quarter of a second each.** Seed 1799348217 failed again at 685dec2, with 1,274 operations left. The room in a round had been only one of its bounds. We counted what became of each request
in the ten seconds before 56 s. Of about 1,450 that reached the shelf where the backlog met, 400 ran. The others were dropped for want of room, or displaced.
Each that ran had first waited 0.22 s, mostly while other shelves were searched for its receipt, since its ID was old and the object had spilled on many. The shelf held 12 waiters on average, and so could run about 50 a second.

It should have held about 30: seven, and two for each origin. But an older request from an origin that had its two displaced some other waiter, still did not fit, and was dropped as well.
We also ran the same plan with three other random streams (`Plan.Seed` raised by multiples of 10¹³). All failed, and in one the backlog met at three shelves, which took the objects from each other.

The figures are the simulated seconds from the end of the faults until the last answer, of 90 allowed. The first of each row is the seed itself. The variants were quick edits, and were not kept.

| | Four runs of the plan |
|---|---|
| before | all fail |
| a request displaces only its own origin's, and each origin has a share of the work queue too | 58, fails, fails, 69 |
| the same, and all meet at the centre | 63, 62, 38, 41 |
| one limit for the waiters, which includes a first window of every proxy | 64, fails, 58, 49 |
| the same for the work queue too | 53, 83, 49, 47 |
| the same, and all meet at the centre (4bc195c) | 44, 50, 39, 53 |
| the same, without the room that a round gets for refusals | all fail |
| the same with that room, and a request that has all its objects always gets in | 37, 40, 35, 39 |
| all meet at the centre, and neither queue is ever full | 37, 32, 28, 31 |

We first chose the row of 4bc195c, which deletes two rules: the count of each origin's waiters, and the choice of the object that most starving operations need. The row with 37 to 40 would leave some waiters without a bound.
The last row shows what the lowered windows and rounds allow, so no rule for the two queues can gain much more.
Seed 1799324008 runs under `adaptive`, and gains from the work queue's room: 28 to 32 s in four runs, from 38 to 77. Seeds 1799327076 (26 to 35 s) and 1799342319 (1 to 8 s) are unchanged.
Of 19 other seeds with a backlog under `pull` and low thresholds, one failed and two took about 80 s. The slowest now takes 46 s.

Meeting at the centre has a cost: backlogs that have nothing in common share one shelf, which under `pull` never says that it is full.
In `gridlock` at 10 × 4 and scale 0.1, with four seeds, p99 of the second phase was 3.1 to 3.7 s before and is 3.2 to 3.8 s now. A heavier backlog has not been measured.

**The two larger limits only eased the test, and are undone.** The first windows of 400 proxies are 6,400 requests, which always fitted into production's 16,384 and 32,768. The added room was kept for nobody, so one origin
could fill a shelf and shut the others out. And it raised this seed's work queue from 8 to 34, so that fewer seeds reached a full queue. We counted that in seeds 1 to 300, with a line printed where a request finds no room.

| | Seeds that fill a work queue | Seeds that fill a shelf | The whole run of 1799348217 |
|---|---|---|---|
| 4e58a84 | 28 | 32 | |
| 4bc195c | 17 | 14 | 68 s |
| **now** | 28 | 32 | 103 s |

Now a full shelf again has a first window for each origin. An older request takes the place of the waiter that it displaces, and spares other origins' first windows. All still meet at the centre.
The seed passes, but with little to spare. The plan's three other streams pass too, in whole runs of 78, 93 and 103 s.

A window still hears nothing of a shelf's waiters. A request that is dropped there takes half a place off it after 0.8 s, while an answer that did not wait in the work queue adds a whole one.
And an overdue request gives up its place, but is sent again. So origins keep sending several times what the shelf takes.

**What else it found.** No wrong answer. The stories for the unreached code all passed at once, and each fails with its rule broken. [The figures](../lab/coverage.md) say what is still out of reach.

**The pool stopped every ten seconds.** With a window for each priority, seed 1799348217 failed again, with 283 operations left. We first blamed the new windows, but eight streams of its plan were as slow before them.
The answers came in waves. A shelf forgot its jam ten seconds after it had last waited, although it was still sending operations to the pool. It then called the objects back, and the centre had to wait for them.

The figures are again the seconds from the end of the faults until the last answer. The variants were quick edits on 9af43c6, and were not kept. From the third row on, the simulator also refused the clients of a proxy that diverts them, as its door would. That is not kept either.

| | Eight runs of the plan |
|---|---|
| 34743ca, with one window for all priorities | 82, 56, 70, 81, 56, 68, 88, 84 |
| 9af43c6 | fails, 70, 71, 64, 40, 50, 90, 79 |
| clients are diverted | 87, 60, 66, 62, 39, 41, fails, 55 |
| and a waiter that has its objects, and searches for its receipt, is not displaced | 89, 64, 62, 86, 57, 53, 64, 60 |
| or a work queue that drops requests reports a long wait | fails, 44, 42, 74, 44, 38, 75, 77 |
| or **each operation that is sent to the pool renews its jam** | 67, 55, 56, 51, 39, 39, 66, 46 |

On 919284f, with the simulator unchanged, the runs took: fails, 59, 55, 89, 68, 70, 65, 85. With the renewal, and two small changes to retries, they take 60, 46, 49, 71, 51, 42, 52 and 71.
