# A holder that is too weak for its sale

## The problem
[On 400 real proxies](runs/where-the-time-goes.md), and again on 120, a holder that could do about 70% of a sale's demand brought the whole sale down, and it stayed down after the load had ended.

## Two beds
**Simulated.** The first region's machines are slower, or their links narrow. The large bed is the sale's 18,000 writes a second from 40 regions of three, on a holder that is seven times slower. Its holder is killed after 12 s.
The small one has 4,000 a second from 20 regions, and a factor of twelve. `TestASaleSurvivesAWeakHolderAndItsDeath` is a smaller one still.

```sh
bin/fletch-lab sim --workload lab/plans/weak-holder.json --regions 40 --proxies 3 --cores 6 --weak-slowdown 7 --no-check --logs
```

**Real.** `fletch-lab holder --holder-cores 1 --kill`, with a busy loop on the holder's core. The weakness follows the event to each new holder. No real link was narrowed.

| The large bed: answers a second, of 26,000 | 6 s into the sale | 10 s | 15 s | Most retries by origins, a second | The event |
|---|---|---|---|---|---|
| 96c9bee0 | 2,508 | 1,939 | 1,985 | 857,000 | with three holders in turn |
| cc0da9d5 | 8,289 | 1,932 | 2,133 | 539,000 | scattered |
| cc0da9d5 with guests | 8,958 | 2,358 | 2,154 | 846,000 | scattered |
| 7eec032b1 | 11,295 | 11,094 | 10,561 | 7,600 | in one place |
| 7eec032b1 with guests | 11,051 | 13,525 | 13,058 | 9,300 | in one place |

One seed each. About 2,000 of those answers are other traffic, and 6,000 the sale's reads. So the first three soon sold nothing, and **there was no regression**: 96c9bee0 fell sooner.
The later turns, the retry after 0.8 s and the quicker replacement of voters had no part in it. The last row makes 5,000 writes a second, which is all that its holder can do, and 28% of the demand.

## The causes
**Every decision went by what the holder served.** So the slower it was, the less it seemed to need help.

| The decision | Its wrong input | Now |
|---|---|---|
| A shelf is swamped, and so invites guests and sheds its other roles | 1,500 operations served, even with a backlog. This holder served 900 | a backlog is enough |
| There is a backlog | the queue was never empty for seven ticks. Guests wait for a long round, and leave no queue | rounds of 60 ms count too, if something is hot |
| An object is hot | 32 uses served. The last blocks had 17 to 20 | behind a backlog, every busy object is |
| The same | retries were not counted, and after a stall there is little else | they are |
| The same, at a new leader | its last 512 writes were taken to cover 2 s, and not 0.1. Blocks had a rate of 2, and left with the first carts | it divides by their true span, believes origins for 2 s, and inherits the backlog |
| An operation that has chased its objects for 15 stops gets them brought | behind a slow holder all of them chase. One took a block with a rate of 558 to its cart, for good | that only breaks a tie between two sides that are busy, and not hot |
| An object is contested, and goes to the centre | wants pass the queue, and operations do not | nothing is contested behind a backlog |
| A request is sent again after a loss | one that had left by no window needed no place, such as a merged read. But its retry goes alone. Each loss sent them all, and so filled the links again, at a healthy successor too | it needs a place, unless it will be shared again |
| The same, after 2 s | the queue was longer than that | not while the answers show so |
| A window closes | only a queue at a proxy counted, and no full link or relay | in a rush, so does a trip of over 0.6 s |
| A window opens for a new leader | it doubled, and forgot that the last was full | it stays as it is if that was full |
| A proxy is unfit for slow links | probes were late by its own rounds | it does not judge them while it is full |
| Voters elect another leader | a round took over a second | a leader that is full and has lately been irregular gets up to 1.8 s |

The changes were made in three groups, and not timed one by one.
- The first had all but those below. It ended the collapse, but after the kill three blocks with rates of 24 to 27 left for chased operations, and two went on to the centre.
- The narrower tie and the places for retries ended all such moves.
- The long rounds, the inherited backlog and the patience came from real processes. The simulator had shown no need of them.

## On real processes
On a quiet machine of 32 cores, 40 proxies in 20 regions sent 10,000 writes a second and as many reads, for 20 s and without guests. Each run was stopped before its history had been checked.

| Three runs each, in turn | Processor time of the whole run, s | Unanswered 30 s after the load, thousands |
|---|---|---|
| cc0da9d5 | 1,545; 1,518; 1,330 | 178; 51; 39 |
| the first two groups | 972; 871; 873 | not printed; 44; 12 |

The cluster was calm afterwards, but the holder had still changed three or four times. Twelve proxies on five cores showed why. Their holder got an eighth of a core, so a round of 130 ms took a second, and an election followed about every 3 s.
With the last group and guests, the two runs on that bed had no election but for the kill. In the second, the successor served 2,000 to 2,400 of 3,000 writes a second, and the backlog was gone 11 s after the load. Their histories were not checked either.

## The third collapse: a sale that moved
With all of that, [400 real proxies](runs/where-the-time-goes.md) carried the record sale at f9a68f215 until the kill. A second after its new leader had begun, the whole event migrated to Oregon, onto a host that took 42% of its time. Nearly nothing of it was answered afterwards.

**Why it moved.** Oregon is a fifth better than Osaka for these buyers, and a swamped shelf needs three tenths. But demand is remembered for a second, and that second was the failover's backlog. We infer this from the times in the logs, which do not have the demand.
Objects that a leader inherits had no time of arrival, so they did not even stay for the usual 1.5 s. Now a sale moves only if its leader has led for 10 s, and every review for 2 s has found the gain. `record-block` so moves 2 s later than it did.

**Why it stayed down.** We forced that move on 240 simulated proxies, with 50,000 operations a second, 8,000 watchers, and a taker that was six times slower. With a healthy taker, on 120, the backlog was gone in four seconds. One seed each:

| | Answers a second, 8 s after the move | Elections since |
|---|---|---|
| d9718a4d9 | 364 | three |
| An object's invitation of guests outlasts a move or a silence; a silent holder of hot objects gets one retry at a time; a read that a shared one has missed needs a place | 466, and the backlog began to go a second later | one |
| And shared reads that bypass the hubs leave eight to a trip, and not every 10 ms | 41,876 | none |

Each of those was work that the holder's slowness caused. Each origin had only a few requests, and so sent them again after 0.8 s, but the holder got 24,000 a second. After one late batch, shared reads rose to 26,000 a second.
In the last row the holder made 5,400 writes a second after eleven seconds.

For five of those seconds it also got 16,000 to 20,000 lone reads a second. We took them for watchers' own, and let those go only after a prompt answer. That changed nothing, and kept a key stale on a narrow link, so it was dropped. **Their source is not traced.**

## The doubtful loops, each turned off alone
Simulated, with guests, on ten regions. A cell has the two seeds. The first four beds have a weak holder, with about twice its capacity asked of it.

| Off | Measure | With it | Without | Kept |
|---|---|---|---|---|
| Diverting, for a backlog or a swamped shelf | never answered; checkouts' p99, s | 0, 0; 14.9, 11.7 | 18, 56; 15.2, 12.2 | yes |
| A lower priority's window yields | checkouts' p99, s | 14.9, 11.7 | 16.4, 12.4 | yes |
| Ages, in a rush of 25 s | checkouts' p99 in its first 10 s | 13.9, 15.8 | 24.3, 24.2 | yes. In a rush of 9 s they gain nothing |
| Giving up the hub's work | answers a second | 7,252; 8,162 | 8,288; 8,433 | for now |
| Crowds, under `pull` | checkouts' p50; holds' p99, s | 0.81, 0.81; 8.7, 7.9 | 0.87, 0.90; 2.1, 2.1 | for now |

**None was deleted.** The last two lose here, and are the next to go.
The hub's work is given up for [the sake of watchers when the holder dies](the-holders-other-work.md#the-holders-other-roles), and these beds have neither watchers nor a kill. That needs a run of `record-sale` without it.
Crowds buy checkouts a tenth, and cost holds four times. But nothing else puts `high` first under `pull`, which is promised, and the audit's `rush-pull` checks it.

Lending a neighbour's cart to a swamped shelf changed no figure, since such carts now come as guests. It still serves transactions.
Late loans and a centre that says that it is full were not tried again: [going-home](going-home.md) and [the-centre](the-centre.md#when-the-centre-is-full) have collapses without them.

## What is left
- **Faults at 90% of the capacity still outlast their cause on shared cores.** `fletch-lab overload` ran once, with six proxies on two cores of a busy machine. After a kill all was answered, and admitted checkouts had a p99 of 849 ms, but waits took 16 s to be normal.
  After a cut of 5 s, 60,000 operations were open 20 s later. We stopped that run unchecked. [A later entry](faults-near-capacity.md) has the trace.
- **A link that the sale fills still makes its proxy unfit.** With 10 MB a second, the shelf went to Seoul after 6 s, where it was served, and came back after the probation. From inside, a full link looks like a slow one. Only the windows could tell, by emptying it for a moment.
- **A region that is twenty times slower** has no time even for its fixed costs. It collapses as before, until the shelf has left it.
- **Windows begin too wide for a weak holder.** 120 origins have 5,760 places, which were 5 s of its work. They close only as those are answered.
- **No wait is bounded while demand stays above capacity.** The backlog grows by the difference, and the refused wait their turns. Checkouts go first, so holds wait longest.

## The fourth collapse: retries through windows that were never full
[On 400 real proxies](runs/where-the-time-goes.md), `flapping-region` ended with seoul-9 receiving 74,000 messages a second, and running 640 operations. **The changes below cure a simulated bed of 48 proxies, and help one of 200. That of 400 still collapses,** which is [bug 2900](bugs/bug-2900-a-failover-undoes-an-overloaded-sale.md).

### The real run
- **Why it had two shelves.** Shelf 373 is Osaka's. Its home found its host bad, and handed it to seoul-9 before the load began. It stayed there until that lost its quorum, 127 s later. The metrics do not show that seoul-9's own shelf was hot too.
- **Why it was 68% busy before any fault.** Its host took 42% of its time at the start of that phase, and 23% at its end. Procedures took 8% of the thread. For 3,100 runs a second it also handled 22,000 messages, 790 moves and 650 requests of its own clients. There is no profile.
- **In the last phase** the origins sent 53,000 requests again each second, and 99,000 were under way at its end. The guests that seoul-9 declined had risen from 1 to 260 a second, and 1,800 operations gathered in Stockholm.

### The beds
`--weak-holder` slows whichever proxy holds the sale's counter. After 4 s Osaka is cut off for 3 s. All beds play the traffic of `flapping-region`, with its whole sale.

| Bed | Proxies | Other operations a second; events | |
|---|---|---|---|
| small | 12 regions of 4 | 3,000; 12, with a skew of 2 | `lab/plans/flapping-holder.json`, and two tests in `lab/timed/weak_test.go` |
| wide | 20 of 10 | 8,000; 20, with a skew of 2 | at 7 it asks about as much as the small one at 11 |
| large | 40 of 10 | 30,000; 200 | |

```sh
bin/fletch-lab sim --workload lab/plans/flapping-holder.json --regions 12 --proxies 4 --weak-holder 9 --no-check --busiest 1
```

The counter is looked for once a second, so a sale that moves has a strong holder for a moment, and blocks that leave it have one for good. Some runs recover that way. Runs near the edge differ widely.

In the large bed, a holder that is seven times slower carries the load without the cut. With it, the old code's successor got this in the ninth second, and ran 554 operations:

| Of 24,800 messages | |
|---|---|
| Retries of reads, of objects that their origins did not know to be hot | 8,200 |
| Retries of such operations | 6,000 |
| Retries of operations on hot objects | 750 |
| First tries of operations; of reads | 2,200; about 1,800 |
| Wants and parcels | 2,100 |
| Parties | 1,200 |
| Questions and news about leaders | 1,200 |

Half came from the proxies of its own region. So the rule for a silent holder of hot objects covered one retry in twenty.

### The causes
| | The decision | Its wrong input | Now |
|---|---|---|---|
| a | A request is one of a few, and is sent again after 0.8 s, or sooner on any news of a loss | its own window's count and waits. One holder's requests are in a dozen windows at each origin. Most are nearly empty, and see few answers | an answer that has met a queue holds back its origin's retries to that region, but for those to a new leader, for twice its whole trip. It is believed for four times that trip |
| p | Only a silent holder of hot objects gets one retry at a time | few requests were known to be hot | behind a queue of 0.8 s, so does any silent window |
| b | A read waits in the work queue | that windows bound such reads. Each waited for seconds behind operations, and brought retries and copies | reads of objects that are not known to be hot go first, for up to half of a round |
| e | The merged reads of a distant hot object need no window | that they are few. They were 6,000 a second | behind a queue of 0.8 s they need one, unless a rush shares them |
| t | Nor do the reads of a stranded shelf | that it has no queue. Its queue was why it seemed stranded, and we infer that these were the 25,000 reads a second that it then got | the same |
| c | Nothing is contested behind a backlog | only objects that some origin knew as hot were behind it | the whole shelf is |
| j | A shelf with far more remote operations hosts a call | a successor that had just caught up had counted none, and lent 14 of the sale's objects in one round | it inherits the demand with the backlog |
| w | A silent shelf's replicas are asked for its leader every 0.4 s | to a full proxy all shelves seem silent. That was a tenth of its messages | every 3 s, while its rounds are long |
| g | A call whose objects are all far away goes to the last of them | the cut region's shoppers so went to the holder first, and only then to their carts | to the first, if that can send it as a guest |

### What they gain
A cell has the operations that wait at the end, in thousands, for each seed. Under 1 wait on a healthy cluster, and 2 or 3 as the shelf returns home. The small bed ran for 20 s, and the wide one for 16.

| | Small, at 9 | Small, at 11 | Wide, at 7 | Large, at 7 |
|---|---|---|---|---|
| before | 59, 32, 2.8 | 36 after 16 s | 23, 71 | 169 |
| a, b, e | 0.8, 0.7, 0.9 | 30, 4.7, 13 | | |
| and c, and a first form of j | 0.9, 0.7, 2.6 | 5.5, 12, 1.6 | | |
| and t, with queues kept by region | | | 91 | 142 |
| and p, w | | | 70, 61 | |
| **all** | 2.9, 0.7, 0.8 | 19, 5.4 | 10, 42 | **157** |
| all, with one queue for all regions, a window for merged reads behind any queue, and the first form of j | | | | 51 |

The last row is one run, which was recovering until its shelf returned home. We kept queues by region so that a failover elsewhere is as quick as before, and do not know whether that or chance made the difference. **Try that first.**

At 9 the origins sent 8,000 to 19,000 requests again, against 16,000 to 308,000. The first three changes need each other. On a bed like the small one, where the old code left 56,000 waiting, there were 35,000 without e, 19,000 without b, 58,000 without a and b, and 2,800 with all.
Those runs also had c, and all but the first had "every busy object is hot", below. t, j and w were not timed alone: each answers something that a trace showed.

**What they cost.** The record sale and its kill, cut to 11 s on 60 simulated proxies, has the same figures for each second until the last. A short `peak` on 30 has the same checkouts, to a tenth of a millisecond.

**On real processes,** eight proxies and their generator shared five cores of a busy machine, with 4,000 operations a second. The region was cut off, and the successor then stopped for 70 ms of every 100. All histories were right.

| During the faults, on two seeds | Over 1 s | Checkouts' p99, s |
|---|---|---|
| before | 1.0%, 34% | 1.4, 4.8 |
| now | 1.3%, 3.5% | 1.2, 1.3 |

A third run of the new code shared those cores with simulations too. Each proxy got a sixth of a core, and 14,000 operations were never answered. The old code was not run so.

### What failed
- **Going by the wait that an answer reports,** and not by its trip. A full holder cannot tell how long a request lay in its sockets.
- **Believing in a queue for 2.55 s.** The large bed then left 120,000 waiting, against 61,000 to 79,000.
- **Doubling each request's wait for a retry.** It cured a bed of 120 proxies, and not the large one.
- **Letting reads pass only once the queue is 0.4 s long.** That made 547,000 retries, against 33,000.
- **Letting the reads of hot objects pass too.** It left 22,000 and 59,000 waiting, against 2,800 and 29,000.
- **A window for merged reads behind any queue.** `TestReadsOfADistantHotObjectPassItsFullHoldersWindow` showed the refusals that this costs.
- **Every busy object behind a backlog is hot,** whatever its origin knows. It spreads the backlog to the proxy's other shelves. It gained nothing in the small bed or the wide one.
- **Weighing a shelf with a backlog eight times,** so that no other takes its objects (4c448422). The wide bed left 22,000 and 56,000, against 10,000 and 42,000.
- **Holding back the retries that another shelf's new leader brings.** It left 14,000 and 75,000, against the same.

### What is left
- **First tries are still not bounded.** A window shrinks only by its own answers, and the worst burst comes in the second after a failover, before there are any. Nothing that we thought of would have spared the region's healthy shelves.
- **A successor that is asked too much loses its sale.** In the wide bed the counter often went to the centre within four seconds. Calls then visit, and wants, their repeats and parcels take over a third of the holder's messages.
- **The sale's shelf returns home in the midst of its backlog,** and each shelf that returns puts every request in doubt.
- **A retry of a queued request costs its holder only its arrival,** as before. But arrivals are most of what a collapsed holder does, so only the origins can spare it.
- **A loss between two other proxies takes longer to mend** in a region that has a queue: twice the trip, and not 0.8 or 2 s.
