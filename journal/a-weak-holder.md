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
