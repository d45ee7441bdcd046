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
  After a cut of 5 s, 60,000 operations were open 20 s later. We stopped that run unchecked, and did not trace it.
- **A link that the sale fills still makes its proxy unfit.** With 10 MB a second, the shelf went to Seoul after 6 s, where it was served, and came back after the probation. From inside, a full link looks like a slow one. Only the windows could tell, by emptying it for a moment.
- **A region that is twenty times slower** has no time even for its fixed costs. It collapses as before, until the shelf has left it.
- **Windows begin too wide for a weak holder.** 120 origins have 5,760 places, which were 5 s of its work. They close only as those are answered.
- **No wait is bounded while demand stays above capacity.** The backlog grows by the difference, and the refused wait their turns. Checkouts go first, so holds wait longest.

## The fourth collapse: retries through windows that were never full
[On 400 real proxies](runs/where-the-time-goes.md), `flapping-region` ended with seoul-9 receiving 74,000 messages a second, and running 640 operations. **The changes below are not in the code yet. They make that collapse rarer, and do not end it.**

### The real run
- **Why it had two shelves.** Shelf 373 is Osaka's. Its home found its host bad, and handed it to seoul-9 before the load began. It stayed there until that lost its quorum, 127 s later. The metrics do not show that seoul-9's own shelf was hot too.
- **Why it was 68% busy before any fault.** Its host took 42% of its time at the start of that phase, and 23% at its end. Procedures took 8% of the thread. For 3,100 runs a second it also handled 22,000 messages, 790 moves and 650 requests of its own clients. There is no profile.
- **In the last phase** the origins sent 53,000 requests again each second, and 99,000 were under way at its end. The guests that seoul-9 declined had risen from 1 to 260 a second, and 1,800 operations gathered in Stockholm.

### The bed
400 simulated proxies play the workload's traffic with 200 events, 120,000 carts and 30,000 operations a second, beside the whole sale. After 4 s Osaka is cut off for 3 s.
Whichever proxy holds the sale's counter is some times slower. That, and the counts of messages by kind, were a temporary change to the simulator.
Without the cut, a holder that is seven times slower carries the load. With it, the successor got this in the ninth second, and ran 554 operations:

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
| The decision | Its wrong input | The change |
|---|---|---|
| A request is one of a few, and is sent again after 0.8 s, or sooner on any news of a loss | its own window's count and waits. An origin without an arrow takes the window of the key's bucket, so one holder's requests are in a dozen windows at each of 400 origins. Most are nearly empty, and see few answers | an answer that has met a long queue holds back all retries of its origin, to twice its whole trip, but for those to a new leader. Meanwhile any silent window gets one retry at a time |
| A read waits in the work queue | that windows bound such reads. Each waited for seconds behind operations, and brought retries and copies | only the reads of hot objects wait |
| Nothing is contested behind a backlog | only objects that some origin knew as hot were behind it. Others left for the centre, and a chased operation took two of the sale's blocks after them | the whole shelf is |

One run in each cell, of 20 s. It has the operations that wait at the end; the retries that were not shared reads; and the elections, of which the cut explains eleven.

| Slowdown, seed | Before | With all three |
|---|---|---|
| 5.5, 1 | 18,100 and rising; 84,000; 11 | 6,600; 32,000; 11 |
| 6.25, 2 | 80,800; 393,000; 14 | 43,100 and level; 45,000; 11 |
| 7, 1 | 109,000 | **120,000**; 554,000; 16 |

About 1,600 wait on a healthy cluster. At 5.5, seed 2 recovered without any change. Runs near this edge differ widely, so these are few. Nothing was run on real processes.

### What failed
- **Going by the wait that an answer reports,** and not by its trip. A full holder cannot tell how long a request lay in its sockets. At 6.25 that left 116,000 waiting.
- **Either of the first two changes alone,** in their first forms. At 7 each made over 650,000 retries, and both together 67,000.
- **Doubling each request's wait for a retry.** It cured a bed of 120 proxies, and at 5.5 left 67,000 waiting after 18 s.
- **Letting reads pass only once the queue is 0.4 s long.** At 7 it made 547,000 retries, against 33,000.
- **One retry at a time to every silent window.** It helped those first forms, and gained nothing with the trip. It would also delay the recovery from an ordinary loss.

### What is left
- **The first forms did better at 7,** with 61,000 to 79,000 waiting. They believed in a queue for four times its length, and the last one does for 2.55 s. Try that first.
- **First tries are not bounded either.** With almost no retries, the queue at 6.25 was still 6 s long, and wants and parcels were a third of the messages. The many windows that lead to one holder still admit too much.
- **A chased operation carries even hot objects** to a shelf that has declined its want.
- **Each shelf that returns home puts every request in doubt,** and the sale's own shelf returns in the midst of its backlog.
- **A flood of reads of objects that are not hot** now meets only the gate and the windows. The audit's scenarios and fresh seeds have not been run with that.
- The cut of six proxies at 90% of their capacity is still not traced.
