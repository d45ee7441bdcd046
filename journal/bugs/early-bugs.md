# Bugs

Each entry gives the cause, the cure, and the command that shows the bug. For measurements, follow its link to the
[journal](../README.md) or to a report.

This page ends at 52a7f88. [Later bugs](../README.md#bugs) have a file each, and their fixes replace some of the cures below.
The README lists [those that are open](../../README.md#known-issues).

# Found by tests

## A relay cut off from its own region swallowed messages for ever
It still answered pings, so the origin never bypassed it. Now it says that it has no way, and the origin dials the
target. Shown by `go test ./internal/shell/transport -run 'TestIsolationHolds.*/a_neighbour'`.

## Colliding dict keys kept a procedure running for seconds
The meter took every probe of a hash chain to be cheap, but large integers with one hash are compared in full. Such keys
now pay for their size at each probe ([journal](../metering-procedures.md)).
Shown by `go test ./internal/core/procedure -run 'TestAttacksBySource/colliding'`.

## A proxy short of CPU abandoned healthy relays, and reordered its messages
Late pongs were blamed on the relay, and a burst passed for a slow one. Shown by six copies at once of
`taskset -c 0,1 go test -race -count 15 ./internal/shell/transport -run AllPairs`.

## A leader that came back with an old disk could win its own term again
Raft repeats a vote for the same candidate, and the new run also counted votes sent to the old one. Either could give a
term two different logs. An unsure candidate now needs first votes that name its incarnation. Shown by `spec/check.sh`,
in the searches `BREAK_FIRST_VOTES` and `BREAK_OWN_VOTES`.

## Under overload the lab's generator fell far behind, and ran out of files
Attempts that waited for a connection each kept a goroutine and a ticking timer, every operation queued for one channel,
and racing evictions let connections pass their limit ([journal](../load-generator.md)). Shown by
`fletch-lab run workloads/overload.json --regions 10 --proxies 4 --scale 0.1 --seconds 0.5`.

## A paused leader could collect the word of one old disk after another
The timer below has since been [replaced](bug-68-unsure-answers-outlast-a-freeze.md).
Each replica in turn came back with an old disk, acknowledged a deposed leader's entry, and caught up again. No two disks
were ever stale together, yet on waking the leader had five acknowledgements and committed over its successor. A paused
candidate could collect votes in the same way. The word of an unsure replica now expires after 2 s. Shown by
`go test ./internal/core/replica -run 'TestUnsure.*Expire'`.

## One shelf could have most of the atlas's voters
Both layouts preferred each region's youngest proxies, so three of the atlas's five voters sat in one shelf. Whatever destroyed
that shelf took the atlas too, and with it the means to recover. A shelf now avoids a majority of the atlas's voters where
its regions have others. Shown by `go test ./internal/sim -run TestRecoveryFindsAnObjectThatWasLostInTheOutbox`.

## A copy of the first proxy's disk from when it was alone could fork the atlas
As the only voter it needed nobody's word, and made up versions and terms of its own. Versions now jump when the atlas has
voters in several regions, no shelf exists before that, and a first proxy that hears of it drops its log. Shown by
`go test ./internal/core/node -run TestTheFirstProxysDisk`.

## Busy objects that were needed together traded places for ever
Every answer was right, but many operations got none ([journal](../errands.md)). Shown by
`go test ./internal/core/exec/adaptive -run EndUpTogether`.

## A courier that could not reach a proxy cost every operation a repeat
Its acknowledgement passed for delivery. With that one link cut, each purchase from Frankfurt in Osaka waited to be sent again, for as long
as the cut lasted. A parcel that meets silence, or a repeat that finds its receipt, now makes messages to that region go straight
for 10 s. Shown by `go test ./internal/core/custody -run CannotGetThrough`.

## A courier's batch could be of any size
Forty reads of one large object made a batch of megabytes. A link with 16 MB in its queue drops what follows, and a courier's link
carries the log. Couriers now take 256 KB for each entry, and the rest goes straight. Shown by `go test ./internal/core/custody -run CourierBatchStaysSmall`.

## An object that came back early could stay in its dependency set for ever
If it returned before its holder knew that its give had committed, and went on by express, nothing removed it. It then kept a
little memory for each later operation on a busy object that it had been tied to. Such an object now waits for an ordinary parcel.
No test measures this: a panic put there for the purpose fired in one seed with couriers before, and in none after ([journal](../couriers.md)).

## Tiny floats held the core for seconds
`strconv` takes 14 µs to parse `1e-330`, and the meter charged two steps. 256 KiB of them, as args or as a stored value, held the core for
0.5 s and deposed its holder. Such numbers now pay, and a call also stops after 50 ms of processor time, whatever its steps.
[The measurements](../costly-calls.md). Shown by `fletch-lab attack float-args float-values` and `go test ./internal/core/procedure -run 'ByArguments|TimeStops'`.

## Comparing a float with an integer was free, and so was encoding
Starlark makes exact fractions of both. `1 in [5e-324] * 1000` in a loop made 814 MB of garbage in one call, and comparing a big
integer with a float 138 MB. Remainders and printing of floats were too cheap as well. Shown by `go test ./internal/core/procedure -run BySource`.

## A module full of tiny floats held up every proxy
Each proxy compiles a module in its core, and 256 KiB of `1e-330` as literals took 0.43 s. A deploy is now refused if compiling takes
over 0.2 s of processor time. Shown by `go test ./internal/core/procedure -run SlowToCompile`.

## Callers of `while True` made everyone wait
Operations ran in their order of arrival, so 32 endless calls were always ahead of a neighbour's. Costly calls now wait behind cheap ones, for
a bounded share of the time. Shown by `fletch-lab attack spin` and `go test -C test ./story -run ACheapCallPasses`.

## An operation that felled its holder was sent to every successor
Its origin now gives up after two. Shown by `go test -C test ./story -run FellsLeaders`.

## The first windows let slow requests hold up others
Stories found these before the windows were in use. Each is shown by its mutation in [the rules](../../test/mutation/README.md).

| What went wrong | The cure | Test |
|---|---|---|
| operations that also needed a silent shelf filled the window of a healthy one | they have a window of their own, at the shelf that has not answered | `TestStuckCheckoutsLeaveTheirCartsShelfFree` |
| large requests kept their places while their holder spaced them out | the holder says that they wait, which frees the place | `TestLargeReadsAreSpacedOutAndHoldUpNoSmallerOnes` |
| a client's short timeouts shrank a window for everybody | only an overdue request shrinks it | `TestShortTimeoutsDoNotCloseAWindowForOthers` |
| requests left their line at the last moment, and all timed out | one waits for half of its timeout at most | `TestRequestsLeaveAWindowWithTimeToBeAnswered` |
| a wave of follow-ups was refused again and again, and backed off for 10 s | a follow-up waits while its line moves | `TestAWaveSlowsDownForABusyHolder` |
| a line that refusals had emptied forgot whom it had asked back | it remembers until they are due | `TestInALongRushOnlyTheCallersThatCrowdAreTurnedAwayAtOnce` |

# Found by the simulator

A seed replays only on the commit that it failed on, so each entry names that commit. None of these gave a wrong answer.

## A request followed a forward to a retired shelf, until the stack overflowed
It was sent back to the bucket's shelf, which had the same forward and not yet the bucket. Such a forward now counts for
nothing. Shown at c6ebd14 by `fletch-lab sim --seeds 200 --failures 99`.

## Under `pull`, a backlog on a few objects drained at one operation per move
The objects crossed an ocean for each operation in turn, and reads chased them without ever catching up. A shelf's overdue
operations now share the age of the oldest, and a read is answered by a shelf that the object only passes through. Shown at
the parent of 82ccaf0 by `fletch-lab sim --seed 84 --faults none`.

## Requests carried objects past each other for ever
Two shelves each sent their half of some operations to meet the other half, again and again, and no operation finished. An
overdue request now carries nothing, and leaves moving objects to wants, which go by age. Shown at 82ccaf0 by
`fletch-lab sim --seed 82 --faults none`.

## A taker confirmed a parcel to a dead leader for ever
It had missed the news of the giver's failover, and only senders ever asked who leads. So the giver could not retire. A
proxy that asks who leads a shelf now also tells it which shelves it leads. Shown at 24c5f2e by `fletch-lab sim --seed 249`.

## A power cut after a change of voters stranded the shelf
The commit index goes to disk only along with entries. The old voters erased their replicas once the change was reported,
and after the power cut the others were back in the joint configuration, which needed them. A change is now reported only
when a later entry has committed. Shown at 5cd130f by `fletch-lab sim --seed 707`.

## A follower never caught up after a lost snapshot
A late acknowledgement stopped the timer that would have sent it again. Shown at 5cd130f by `fletch-lab sim --seed 953`.

## A follower never caught up after a slow snapshot
The log had been shortened past it meanwhile, and Raft then waits to be told that the snapshot arrived. Shown at c339efe by
`fletch-lab sim --seed 1212`.

## Two proxies that disagreed bounced each request 64 times
They differed on a hub or a leader, as they do after any failure. A message is no longer sent back where it came from.
Shown at 5cd130f by `fletch-lab sim --seed 1358`, which does not end.

## Repeated messages multiplied along a chase
Each copy was passed on and repeated in turn. Hops are now numbered. A first cure, a small cache of recent hops, failed
just when traffic was heavy. Shown at bda5fb8 by `fletch-lab sim --seed 1450`, which does not end.

## A region whose disks had stopped wedged its shelves
Replicas answer heartbeats without their disks, so leadership went to and fro between those that could store nothing. They
now say that they lag, and stand last. A first cure never forgot a slow sync on a proxy that had lost all its replicas
(`fletch-lab sim --seed 1409` at 339ebf8). Shown at ef7e884, with today's `limp_test.go`, by
`go test ./internal/sim -run Lasting/stuck-disk`.

## A hub that could not hear stayed in the tree
Its own pings passed for signs of life, so answers sent along the tree were lost. Only a pong counts now. Shown in
the same way by `-run Lasting/deaf`.

## One region's clocks outvoted all others
With half of a small cluster's proxies a year behind, every proxy refused every ID as dated in the future. Each region now
has one voice in the median. Shown at 339ebf8 by `fletch-lab sim --seed 3483`.

## A proxy was ready before its replicas counted
The status is made of reports up to a few seconds old, so just after a restart the cluster looked whole. The next fault then
stalled a group of three. For its first seconds a proxy now serves, but is not ready while a replica is unsure. Shown at
011ec5e by `fletch-lab sim --seed 43071`.

## A short absence shrank the atlas's group to three, and one lost disk then stranded it
With exactly five places for voters, one proxy silent beyond `Patience` left four, and so three. Absence alone no longer
shrinks a group to three. Shown at 011ec5e by `fletch-lab sim --seed 44559`.

## Under `pull`, with 40 proxies or more, a backlog of operations on several objects hardly drained
Objects toured the nearest takers, while the oldest want trailed them through the tree, and its operation took them for
unreachable and let go of its others. A want that has waited 5 s is now served by age and follows directly, and a chase that
advances counts as news. Ending abandoned waiters and wants came first, and did not help by itself. Shown at 011ec5e by
`fletch-lab sim --seed 44110` and `--seed 45142`.

## A shelf opened before all its first voters had stored it
One had a stuck disk and another died, and then a single restart stranded the shelf. A new shelf now waits for all its
voters, and after 15 s is created anew if more than one is missing. Shown at c8ddd14 by `fletch-lab sim --seed 50876`.

## Under `pull`, with 100 proxies or more, such a backlog still took minutes
Each shelf had one or two of its operations, so each gathering finished one or two. An operation that has starved for 5 s
now gathers on the shelf of its first key's bucket, with the others. Letting a group of waiters lose its age with its oldest member
was tried first, and made it worse ([journal](../pull.md)). Shown at 19da637 by `fletch-lab sim --seed 59179`.

## A proxy with an old disk served by its old atlas for a moment
It denied procedures that were deployed, and once honoured a revoked token. A proxy now takes no request until two others have
shown that their atlas is no newer. Found by `audit dev -faults first-disk`; shown by `go test ./internal/core/node -run OldAtlas`.

## The lab checked the shop's accounts while unknown writes were still landing, and blamed the cluster
Resolving stopped after 60 s, and never retried the writes that it had not reached. The final read began at once, while
proxies still had some waiting. It takes seconds, so it saw a checkout in the cart and not in the counter, or the reverse.
With hundreds of unknown writes on one object the checker's search also gave up. In two reproductions the accounts were off by
exactly the seats of such checkouts, and with every write resolved the history checked clean ([journal](../pull.md)).
Resolving now goes on until a round settles nothing, and then waits for stragglers. The checker and the accounts are unchanged.
Shown at 92d56d3 by `fletch-lab run workloads/holder-loss.json --regions 10 --proxies 4 --scale 0.1 --placement pull --seconds 0.6`,
and by `go test -C lab ./load -run Resolving`.

## Under `pull` a global sale collapsed, and objects went on circling after it
An object left its queue behind at every stop, objects that were needed together travelled apart, and a hub let its queued
wants go one at a time, long after their operations had ended. Shown by the same run, and by
`go test ./internal/core/exec/pull -run Tour`.

## A proxy with too few regions said only that it was catching up
For its first moments it gave a reason that waiting would cure, and hid the one that it would not. It now gives both. Found by
`TestTwoRegionsRefuseWritesUntilThereIsAThird` on two busy cores; shown by `go test ./internal/core/node -run TooFewRegions`.

## A deposed leader crashed on a parcel with an object that it thought it still had
Its successor had given the object away, and it was on its way back. The old leader could have committed nothing, but its draft's
assertion stopped the process. It now ignores such a parcel. Shown by `fletch-lab sim --seed 2240145` at `f94400b`.

## An object was given twice in one round
It was listed for one taker, and then left together with a request. The second give crashed the proxy. Shown by
`fletch-lab sim --seed 2150921` at `f94400b`.

## A replica that restarted twice in one term could be called sure too soon
On hearing of a restart, the leader first sent the appends that were waiting. They cleared the new incarnation with the
entry of the previous restart, which an old disk has. This broke the rule of rejoining, so it could have lost a write; in the
seeds that showed it, the replica only never caught up. Shown at f94400b by `fletch-lab sim --seed 2911117` (also 2090309,
2150827, 2470849, 2510538 and 2650239), and by `go test ./internal/core/replica -run EachRestart`.

## An old disk with a log of the right length never caught up
In place of the entry that it had acknowledged, it had one of an earlier term. The leader looked only for a shorter log, and
sent the same append for ever. Shown at f94400b by `fletch-lab sim --seed 2101033`.

## A cluster could stay starting for ever
Until the atlas is secured, news of its leader is not believed, and all reports and commands went to its first planned voter.
If another led, every proxy became absent and none could join. A proxy now goes by its own replica of the atlas until then.
Shown at f94400b by `fletch-lab sim --seed 2521382` (also 2510353 and 2780987).

## The atlas waited for ever for dead voters, and proxies could not leave
Absence alone never shrank its group to three, so with places for fewer than five it kept voters that were dead, or had yet to
join. With `Replicas` at 3 it now gives up a voter after `Mourning`. With more, the operator must still remove that proxy.
Shown at f94400b by `fletch-lab sim --seed 2190790` (also 2150607, 2410741, 2480438 and 2690119).

## Good IDs were refused as dated in the future
Twice. An ID that the proxy made up came from a reading of the time that was a second old; it now makes another. And a proxy that
heard few clocks, as just after a start, let one slow clock win a tie; ties now go to the later clock, and with fewer than three
regions heard the answer is 503. Found by the audit, on one machine and on separate ones; the second is shown by
`go test ./internal/core/node -run OneSlowClock`.

## A cluster was called settled for up to 3 s after a proxy had died
The status was made of reports alone. "Settled" is the cue to take the next proxy down, and the simulator took it: its lasting
fault then came on top of one or two deaths, and shelves lost their majority. It is now said only after a readiness probe that began
after the question. Shown at f94400b by `fletch-lab sim --seed 2350355` (also 2660902 and 3000613), and by
`go test ./internal/core/node -run InstantOfAFault`.

## `settled` came and went on a healthy cluster
Every new version of the atlas counted against it until all had reported having it, even one that only brought a procedure, a
token or a better round trip. Now only those count that change a proxy or a group. Found by the audit; shown by
`go test ./internal/core/node -run DeploysDoNotUnsettle`.

## With five replicas, a leaving proxy waited for ever for a dead successor
The successor was planned before anybody had missed it, and absence alone never shrank a group to three. A group that holds up a
leave now gives up a voter after `Mourning`. Shown by `go test ./internal/core/node -run DeadSuccessor`.

## With syncs of over a second, no election ever ended
A vote waits for its disk, and each candidate had gone on to the next term by then. Ballots that elect nobody now get longer. It
is still slow when every disk is ([journal](../failover.md)). Seen in seed 3000613 above; shown by
`go test ./internal/core/replica -run SlowDisks`.

## A hub whose messages all came 2 s late stayed in the tree
Any pong passed for a sign of life, however old its ping. Under `pull`, wants that crossed it were so late that their objects
passed for unreachable, and one operation starved. Shown by `go test ./internal/core/locate -run ComeLate`.

## After a failover, a hot object fled from its own backlog
A new holder did not know that it was hot, and let a light operation take it. Waiters on two shelves then pulled it to and fro, with
thousands of requests behind it. Shown by `go test -C test ./story -run KnowsWhatIsBusy`.

## A holder whose round trips outlasted a lease could be written, but not read
It kept its quorum and never had a lease. No read needs a lease any more ([bug 8](bug-08-frozen-holder.md)). Shown by `go test -C test ./story -run TooSlowForLeases`.

## A kernel short of threads passed for a failed disk
io_uring cancels a write for which it cannot start a worker, and the proxy took that for its disk's answer and exited. Such a write
is now made directly. Shown, as root, by `go test ./internal/shell/rawio -run CannotStartAWorker`.

## A leave shrank groups to three while other proxies were only away
For a moment too few proxies were up to seat five voters, and a leave made the atlas settle for three. One lost disk and one restart
then stranded the group for good. Now it waits until the absent have been silent for `--retire-after`. Found by seeds 20860259 and 21171993 at `d193214`;
shown by `go test ./internal/core/node -run MayComeBack`.

## A handover dropped parcels, but passed their requests on
The request then looked for its cart all the way back to its bucket, across oceans. In `churn.json` at 400 proxies a checkout in the
second of a leave took 3.7 s (`reports/fleet/churn-400-shared.json.gz`), which we put down to this ([journal](../failover.md)).
Shown by `go test ./internal/core/node -run ParcelFollows`.

## A proxy that had just joined or restarted knew of no earlier failover
A new leader announces itself once, so a newcomer went on sending to the dead holder, and found out by a timeout for each shelf. One
hold took 3.1 s in `churn.json` (`reports/couriers/churn-40-before-1.json.gz`), which we put down to this ([journal](../failover.md)).
A proxy that starts now asks two others which shelves are led away from home. Shown by `go test -C test ./story -run Newcomer`.

## Under `pull`, a rush on one object over 400 proxies took minutes to drain
Each retry of a starving operation first asked for the object at its own proxy, and such wants stayed in the object's queue after their
operations had gone. So it toured hundreds of empty shelves for each call at the one with the backlog ([journal](../pull.md)).
Shown at `4e04343` by `fletch-lab sim --seed 7101547`, and by `go test ./internal/core/exec/pull -run 'GivenUp|Starving'`.

## Under `pull`, operations on 16 keys kept a holder busy working out the same train
It was listed anew for each of its objects, and for each waiter that had left. Shown at `4e04343` by a profile of
`go test ./internal/sim -run RecoveryUnderLoad -recovery.seeds 1 -recovery.first 16`, which took 3 minutes.

## A handover to a proxy that had just died closed the shelf for 2.7 s
The leader waited 1.5 s for the transferee and stepped down, and the others then waited for its silence. It now stands again as soon as the
transferee is missed ([journal](../leaving.md)). Seen in `reports/couriers/churn-40-3.json.gz`, and shown by
`go test ./internal/core/replica -run SuccessorHasDied`.

## A leave could scatter a sale's objects over the world
A request that chose a retiring shelf as its host went to its own origin instead, and took the busy object along. It now goes to the
successor. Shown by `go test ./internal/core/node -run NotToAVisitor`.

## A request waited at a sealed shelf for an object that would never come
The parcel was declined and went back, and the request was only saved by its repeat. Shown by `go test ./internal/core/node -run HasDeclined`.

## A leaving proxy took the messages that it was relaying with it
Other regions used it as their way in until it was removed. Shown by `go test ./internal/shell/transport -run LeavingRelay`.

## After a long pause, a proxy called fresh IDs invalid
It first read what its sockets had held, and the old clocks in those messages made the cluster's time seem minutes earlier. Clients do not
retry a 400. An ID is now also judged by the atlas's `Past`, which keeps time without messages.
Shown by `go test -C test ./story -run OldMessagesDoNot`.

## Late pongs put a round trip of 70 hours into the atlas, and parcels were never sent again
A pong had come again after its hub's restart, with a stamp from the earlier run's clock. The other region then left, so it was never measured
again, and a lost parcel is resent only after a round trip. A sample of over 5 s no longer counts. Shown by `go test -C test ./story -run LatePongs`.

## A shelf with no room for waiters dropped even the oldest operation
Whoever came while it was full was dropped, so under `pull` objects went back and forth for whichever operations had got in by luck. A request now takes the place of a younger one
that waits for one of its objects. Shown by `go test ./internal/core/exec -run AFullShelf`, and at 146ab17 by seeds 1690673294 and 1690681660, which have room for 7.

## A backlog drained too slowly through a shelf with little room for waiters
Objects served only as many operations at a visit as there was room for, and a dropped request waited 0.8 s or more for its retry. A full shelf now still has room for
a first window of each origin ([journal](../low-thresholds.md)). Shown at 9136699 by seed 1690668148, and by `go test ./internal/core/exec -run AFullShelf`.

## Under `pull`, a backlog of wide operations split among shelves that took the objects from each other
Starving operations met at the shelf of their most travelled object. Those that shared one object and had a dozen others so met at many shelves. They now meet at one shelf
([journal](../low-thresholds.md)). Shown at 9136699 by seed 1690674414, and by `go test ./internal/core/exec/pull -run MostOfThemNeed`.

## The simulator waited for a watcher at a proxy that had been removed
The fault was the test's. A copy of a command to leave came 43 s late, during a handicap. The watcher was rightly told stale, but the simulated network, unlike the real one, does not tell
a removed proxy to exit. That stage now waits only at members, as the others do. Shown at 146ab17 by `fletch-lab sim --seed 1690694616`.

## The simulator took a write that freed memory for one that did not
The fault was the test's. A value went from 51 bytes to 3,886 and, once memory was full, to 1,835. One entry had both writes, so the checker saw only growth. It now also
compares what the two transactions put. Shown by `go test ./internal/sim -run ShrinksWithin`, and at 146ab17 by seed 1690663474.

## Copies of an arrow update multiplied while it went in a circle
Three proxies that disagreed about their region's hub passed an update round until its 64 hops were spent. Unlike a request, its hops were
not numbered, so every copy that the network made was passed on and copied in turn. With 30% of messages repeated, the run did not end.
Its hops are now numbered too, and a copy is dropped. Shown at 8875be4 by `bin/fletch-lab sim --seed 1799342570`, and by
`go test ./internal/core/locate -run CopiesOfAnUpdate`.

## A listing of follow-ups could outlast its timeout
No answer was wrong. Each of its two steps had half of the timeout, counted from its own start. So a proxy that was paused in the first step began the second after the deadline,
and waited again. Both steps now end by the listing's one deadline. Shown by `go test ./internal/core/followup -run KeepsItsDeadline`, and at 87aaf51 by `bin/fletch-lab sim --seed 529720970578`.

# Found by reading the code

## A recovery could put its objects on a shelf that was then discarded as empty
The successor began to collect inventories as soon as it had a leader. But a new shelf that lacks two of its first voters after 15 s is retired
unasked, and its replicas are erased, by then with the only copy of all that it had revived. A successor now waits until it is open.
Shown by `go test ./internal/sim -run MayBeDiscarded`.

## A restarted first proxy could erase its good replica of the atlas
Until it had replayed its log, it had only a snapshot from when it was alone. A message in its very first round then made it take
its disk for an old copy. With three voters, a power cut could so strand the atlas for good. The log is now replayed before any
input. Shown by `go test ./internal/core/node -run KeepsAGoodDisk`.

## A late copy of a command undid the next one
It was carried out again, which brought back a revoked token or the previous source of a module. The leader of the atlas now
remembers its last 4,096 responses to commands. For its successors the atlas lists the last 256 changes to modules and tokens, and a command from
before those is dropped. Shown by `go test ./internal/core/node -run LateCopy`.

## A dict literal of colliding integers kept a procedure running for over a second
Literal keys were not metered. Now only short strings go free ([journal](../metering-procedures.md)). Shown by
`go test ./internal/core/procedure -run TestAttacksBySource/colliding_literals`.

## An argument with a very long name kept a procedure running for seconds
A function with `**kwargs` hashed the whole name in every call, unmetered. A name of over 256 bytes is now refused at the deploy. Shown by
`go test ./internal/core/procedure -run TestCompileErrors`.

## Strangers could stop a proxy by using up its open files
Clients were left all but 1,024 files, which the peer port alone may give to strangers, and `--max-connections` could leave
none. With a limit under about 101,000, silent connections without any token made the store's next file fail, and the proxy
exited. It now keeps 1,500 whatever the flag says. Shown by `go test -C test ./e2e -run StrangersCannot`.

## A cluster that was down altogether paged nobody
The rule for a shelf without a holder compared two metrics, both of which vanish with the last proxy. Shown by `make alerts`.

## `fletch token create --prefix ""` made a token for every key
An unset variable in a script was enough, since the flag's parser turns an empty value into no prefixes. It is now an error.
Shown by `go test ./cmd/fletch -run EmptyPrefix`.

## The lab gave two sales at one proxy the connections of one
It took the larger of their rates, and not their sum, so the generator could hold attempts back. No workload in `workloads/` has two
sales in a phase. Shown by `go test -C lab ./workload -run DemandAddsUp`.

## Over TLS, a short pause put the lab's generator seconds behind
Every attempt that found no idle connection made one, and the handshakes kept it from reading the answers that would have freed some.
[The measurements](../load-generator.md). Shown by `go test -C lab ./rest -run ABurst`.

## A long round made requests miss their `Fletch-Timeout`
Only the core kept the time, and a round of costly calls held it up for over a second. The request's own goroutine now gives
up 250 ms after the timeout: with 503 if the core had not seen the request, which it then never does, and otherwise with 504.
Shown on four cores by `bin/audit dev -rate 200 -faults rush -- --placement pull`, and by `go test ./internal/shell/server -run LongRound`.

## Small requests could fill every proxy's memory
A writing txn keeps what it got in its receipt, and a call its result, so 450 bytes of request stored 4 MiB on five replicas for
five minutes. Nothing bounded that, or stored objects either. A proxy now has a budget, and holders refuse what does not fit
([journal](../memory.md)). Shown by `fletch-lab attack large-receipts large-results fill-large`, and by
`go test -C test ./story -run 'LargeReceipts|AFollowerFills'`.

## Clients that never read their answers took gigabytes
Each connection kept two copies of its answer until the write timed out, and a holder made answers as fast as it was asked. Large
answers now share an allowance, and holders space them out. Shown by `fletch-lab attack unread-answers large-reads`.

## A crowd of new connections silenced all streams
The streams' writer had one turn at the throttle, like each address that was connecting. Behind 20,000 handshakes it waited for all of them, which is 20 s. The streams'
clients give up after 3 s, and would have joined the crowd. It now goes first, for half of the throttle's time ([journal](../watches.md#under-attack)).
Shown by `go test ./internal/shell/api -run DoesNotSilence`.

## One shopper could fill the tree with made-up keys
Any name fits `event/*/block/*`. With 1,024 of them at each of 48 proxies she would fill a hub, and beyond that every feed reads for itself. A user may now watch 64
absent keys at a proxy, and any token half of its keys. Shown by `go test ./internal/shell/api -run 'SoManyAbsent|AllTheWatchedKeys'`.

## A forged token cost thirty times what it paid
Parsing was charged 40 µs. A header of a thousand nested arrays took 1.2 ms, and one of 60 KB in a watch's long request 16 ms, before any signature was checked.
A token now pays for each value, and has 4 KiB at most. Shown by `go test ./internal/shell/users -run PaysForEachValue`.

## A user could make stubs without paying for them
Absent keys were counted from a call's outcome, so she paid nothing if she got none: by a `Fletch-Timeout` of 5 ms, or an ID that was too old or used. All keys of such a
call now count. Shown by `go test ./internal/shell/api -run CannotHide`.

## A stranger could keep out every watch with a long request
256 requests that never ended held all the large buffers. The oldest now makes way. Shown by `go test ./internal/shell/api -run KeepNoWatchOut`.

## The stream of a client that had vanished stayed for a quarter of an hour
Heartbeats never fill a socket, so only TCP's own retries ended it. It counted in her share of connections meanwhile, and sixteen would have shut her out.
The kernel now gives up after 20 s. Shown by `go test ./internal/shell/api -run Vanishes`.

## A browser was free to keep a user's answers
They had no `Cache-Control`, so going back in its history could show an old cart, or the last user's. Shown by `go test ./internal/shell/api -run KeepsNoAnswer`.

## One shopper of the storefront could pile up follow-ups
Each hold and each checkout leaves a timer, also once it has been undone. At her rate on 400 proxies that nears what a shelf has room for, and then nobody can hold a seat. She now gets
20 holds a minute. Shown by `go test ./examples/storefront -run PileUp`.

## A true leader that got a second copy of an object would have stalled for good
It stopped serving and waited for Raft to depose it, which never happens to a leader that is the latest. It now steps down. No seed has handed such a leader a second copy.
Shown by `go test -C test ./story -run ATrueLeader`, with a forged parcel.

## Follow-ups waited unseen for a deploy that a recovery of the atlas had lost
They waited for a version of their module, and after two lost deploys one more did not reach it. They now go by the atlas in which their code was deployed, which any later deploy passes.
Until then they fail, like those whose procedure is gone. Shown by `go test -C test ./story -run WhoseDeployWasLost`.

## Two requests could take twice their `Fletch-Timeout`
An operation that was tried again under a new ID of the proxy's own got the whole timeout again. So did the command that registers an issuer, after its keys had been fetched.
Each now gets what is left. Shown by `go test ./internal/shell/api -run WhatIsLeft`.
The wait at the door of a full proxy came on top too, and could add about 425 ms. A request now waits there for half of its timeout at most, and the wait counts. Shown by `go test ./internal/shell/api -run WaitAtTheDoor`.
[Bug 51](bug-51-timeout-not-kept.md) has the other waits that missed the timeout.

# Found by workloads, faults and users that Fletch had not been built against

## A holder that had missed an atlas lost an acknowledged write
It reconfigured its shelf back to voters that a newer atlas had let go, and those erased their replicas on the atlas's word. Plans now carry their
versions into the log, and only a replica's own group can release it ([journal](../changing-voters.md)).
Shown by `go test ./internal/core/replica -run 'AVoterDoesNotErase|AnAcknowledgedWrite'`.

## A late snapshot could make an erased replica a voter again
This was in the first cure for the bug above, and Spin found it. Erasing now leaves the index at which it happened.
Shown by `go test ./internal/core/replica -run ALateSnapshot`.

## Losing one region of three, and then restarting a proxy, ended the atlas for good
The restarted voter could not prove its disk, and `recover` needs the atlas. There are now `fletch confirm-disk`, `fletch recover-atlas` and
`fletch safe-to-stop` ([journal](../ways-back.md)). Shown by `go test -C test ./story -run RegionLossThenOneRestart`.

## Clocks that had run ahead left objects unwritable after their repair
An object refused every ID up to the newest whose receipt it had dropped, and that was tomorrow. The mark now never passes a time that is known
to have come ([journal](../wrong-clocks.md)). Shown by `go test -C test ./story -run OnceClocksAreRepaired`.

## An ID dated ahead ran twice across a recovery
The recovery shut out IDs up to its own time, though the lost shelf could have run IDs up to two minutes later. Holders now run none more
than a minute ahead, and a recovery shuts that minute out. Shown by `go test ./internal/sim -run AnIDDatedAhead`.

## A retry got 404 once its function had been renamed
The origin refused it without looking for its receipt. It now sends a request that can fetch the receipt and cannot run.
Shown by `go test -C test ./story -run ARetryAfterADeploy`.

## A majority that was only cut off went on serving after its shelf was recovered
Nothing stopped it. A holder that misses a voter now needs a permit from outside, which a recovery ends and waits out
([journal](../fencing-a-recovery.md)). Shown by `go test ./internal/sim -run AMajorityThatIsCutOff`.

## A delayed leave, drain or join evicted a new proxy of the same name
Commands name proxies, and a name outlives a disk. A command now spares any proxy that joined after it was asked, and the atlas remembers all
recent commands, not only deploys and tokens. Shown by `go test ./internal/core/node -run ALateCommandSpares`.

## A power cut just after a deploy or a revocation could undo it for a while
Both were answered once every proxy had the new atlas in memory. Proxies that then restarted together took each other's old copies for current.
The answer now waits until each has it on disk. Shown by `go test ./internal/core/node -run ADeployOutlives`.

## A shelf over 2 GiB could never be rebuilt
Its snapshot was one message, and a frame has 31 bits for its length. Both ends also held all of the encoding beside the state, and
the receiver decoded it on the core's thread. Snapshots are now streamed ([journal](../memory.md#snapshots)). Shown by
`go test ./internal/shell/transport -run LargerThanAnyFrame`, and with 20 GiB of memory by `go test -C test ./e2e -run LargeShelf -shelf 2200 -timeout 30m`.

## Large uploads from every proxy swamped one holder
Each proxy passed on as many as it had room for, so one holder had 340 MB a second to read, and a neighbour's write timed out. A proxy
now has 1 MiB on its way at a time. Shown by `fletch-lab attack large-overwrites`.

## A retiring shelf sent all its objects at once
A link drops what is beyond 16 MiB, heartbeats too. The shelf now keeps 8 MiB on the way. Shown by `go test -C test ./story -run AFewParcels`.

## `recover-atlas` could undo a command that the old group acknowledged meanwhile
Voters that had answered "no leader" could still elect one. They are now frozen before their last answer
([journal](../ways-back.md#an-answer-has-to-be-a-promise)). Shown by `go test -C test ./story -run DecidesMeanwhile`.

## `recover-atlas` left a shelf that had only been proposed stranded for good
It called every new shelf open, in case a lost version had. But voters found only a shelf that is new, so this one never had a replica.
Shown by `go test -C test ./story -run OnlyProposed`.

## In the lab, operations on a stranded shelf delayed all others
They held all of a generator's connections. They now yield ([journal](../stuck-operations.md)). Shown by
`go test -C lab ./load -run StuckOperations`.

## Health checks without a token caused elections
Nothing paced a request that does not wait for the core, so a flood of any such kept the core from its processor. They now wait their turn
([journal](../floods.md)). Shown by `fletch-lab attack healthz unauthorized metrics handshakes`, and by `go test ./internal/shell/api -run AllOtherWork`.

## Eight stalled uploads blocked every large body
Room was taken for the length that was announced, and any token could have all of it. So it was with connections. Shown by
`fletch-lab attack stalled-uploads`, and by `go test ./internal/shell/api -run 'AnAnnouncedLength|OneTokenCannot'`.

## Every page of a listing sorted every name
With two million objects that caused dozens of elections, and the token that the documents gave Prometheus was enough. Directory entries are now kept in order,
and Prometheus gets the scope `monitor` ([journal](../listing.md)). Shown by `fletch-lab attack listing --size 2000000 --memory 2048`.

## A listing by an old atlas left out a new region's keys
The proxy did not know that those buckets existed. Each page now asks the atlas's leader for its version. Shown by
`go test -C test ./story -run AListingByAnOldAtlas`.

## A power cut could take a whole new data folder
The data folder was synced, but not its entry in the folder above. All folders above now are. Shown by `go test ./internal/shell/raftlog -run ANewDataFolder`.

## A flipped bit near the log's end dropped synced writes without a word
Pebble took it for a torn write. The store now looks for a later record itself, and refuses to start if there is one
([journal](../disk.md#damage-near-the-logs-end)). Shown by `go test ./internal/shell/raftlog -run DamageBeforeTheLastWrite`.

## Late messages made a proxy call a good ID invalid
They made its peers' clocks seem slow. A 400 now needs the word of a shelf that the proxy leads, whose followers' answers it can date. Otherwise the
answer is 503. About one seed in 10,000 found it. Shown by `go test ./internal/core/node -run LateMessagesMakeNoGoodID`.

## A recovery of the atlas ignored its timeout
A proxy that was paused in the first round began the second long after its operator had given up. One seed in 100,000 found it.

## A stopping proxy made clients of `/v1/where` and of listings wait a second
The API knew a stopping proxy by the text of its refusal, and those two answers have no text. They got `Retry-After: 1`, not 0.
A field now says so. Shown by `go test ./internal/shell/api -run OnlyAProxyThatIsStopping`.

## A replica skipped a change that it did not know
The decoder ignored unknown fields, and a change with nothing set did nothing. After an upgrade, an older follower would have
differed from its leader without a sign. It now stops, and so does a leader before it proposes an empty change. Found by reading.
Shown by `go test ./internal/core/shelf -run StopsAtAChange`.

## The checker gave up on right histories with a hundred unknown outcomes
It let an unanswered checkout take a version that an answered one had made, and ended `undecided`
([journal](../unknown-outcomes.md)). Shown by `go test -C lab ./invariants -run ABadDayPasses`.

## A rolling deploy collapsed a cluster of 400 proxies
Each leave retired a shelf, each retired shelf added 9 kB to the atlas, and every version was sent whole
([journal](../rolling-deploys.md)). Shown by `fletch-lab sim --workload workloads/rolling-deploy.json --no-check --slowdown 1.4`.

## A touring object went on visiting shelves that had long given up
A want that had chased its object for seconds got three more on arrival. Its life now counts from when it was sent. Three seeds of
eight showed it. Shown by `go test ./internal/core/exec/pull -run ATourSkips`.

## A recovery waited twice for its last rounds
The minute for which operation IDs stay in doubt began after the last round, although the lost shelves had stopped after the first. With
slow parcels a recovery took over 90 s. Shown by `go test ./internal/sim -run RecoverySeesObjectsThatKeepMoving`.

## A local cluster's proxy found its port in use
Ports were chosen below 32000, but some kernels give outgoing connections ports from 16384, and one proxy's dial took another's. A bound socket now holds each.
Shown by `go test ./internal/dev -run NoOutgoingConnection`.

## Making huge pages held up a proxy whose heap grew
It took a third of the CPU, and no collection could start meanwhile. It is now paced, and apart from collections
([journal](../memory.md#on-rented-machines)). Shown by `fletch-lab attack large-overwrites many-names` on a virtual machine of eight cores.

## A waiting request kept ten times the memory of its body
Its JSON decoder still had an index of the body's names. Shown by `go test ./internal/shell/api -run AWaitingRequestKeeps`.

## Large writes were back at full speed before the disk was
A few prompt syncs were enough, and small writes then waited for the next slow ones. Shown by `fletch-lab attack large-results --for 10s`, and by
`go test ./internal/core/budget -run RecoverGradually`.

## The lab's attacker delayed the neighbour that it was measured by
They shared a process, and so a scheduler ([journal](../floods.md#on-rented-machines)). Shown by `fletch-lab attack healthz-crowd` at 1c7f7c2, in some runs.

## Healthy objects moved to a shelf that could not serve
A shelf that waits for a stranded partner has a leader, so it is not called stranded. Busy objects from other regions met there if it was the
centre, and light ones followed their users to it. They then stayed in a parcel until an operator acted. Neither now goes to a
region with a stranded shelf. Shown by `go test -C test ./story -run 'ToAShelfThatWaits|OnAShelfThatWaits'`.

## Writes to a healthy shelf were refused while another was silent
Checkouts for a silent event closed the gate of their carts' shelf too, and being older they got all its tokens. Operations that need
no other closed gate now go first. Under `pull` all operations share their origin's gate, so there silence closes none.
Shown by `go test -C test ./story -run HealthyOnesGate`.

## A holder that was slow but alive kept its shelves, and a flapping region got them back for each cut
Only a slow disk made a leader hand over ([journal](../fitness.md)). Shown by
`go test -C test ./story -run 'ThatStutters|ASlowRegion|ThatFlaps'`.

## A region that was slow for some seconds seemed to have moved
A round trip was the least of 16 samples, and neighbouring hubs take that many in five seconds. The atlas believed them, and reshaped the tree.
A sample now counts for five to ten minutes. Shown by `go test ./internal/core/locate -run LeastOfRecentSamples`.

## A leave could stall its shelf for over a second
The invitation to take over came in one round with the commit of a change of members. Raft does not campaign while such a change is
unapplied, so the shelf waited for an election timeout. The replica now applies it first. Shown by `go test ./internal/core/replica -run AnInvitationIsTakenUp`.

## A voter with an old disk erased its replica on an old release
It had been let go, and taken back in. Then its disk was rolled back, and a late copy of the release arrived. A release is void if the
replica has anything newer, and this one no longer had. Nothing was lost, since an old disk does not count until it has caught up. A release now
echoes a random number from the asker's present run. Found by one seed in 100,800. Shown by `go test ./internal/core/replica -run OnAnOldDiskToo`.

## One sample that was too short made a healthy proxy unfit for ten minutes
The least round trip was believed, and a region's links are judged against it. The simulator had released held pings faster than light, as a clock
that stops for a moment would show them. The least is now taken of medians of five. Found by one seed in 100,800. Shown by
`go test ./internal/core/locate -run AStraySample`.

## A full proxy collected its whole region's backlog
Requests for a stranded shelf waited 10 s each, until their origin had no room. It then answered everything with 429, which tells clients to
stay. Such requests now end within a second, and a full proxy says 503 ([journal](../failing-fast.md)).
Shown by `go test -C test ./story -run 'OnAStrandedShelf|AFullProxy'`.

## The backlog of a failover fed itself
A busy shelf's new holder got each operation many times, and reads that it only had to forward waited behind them for seconds
([journal](../failing-fast.md)). Shown by `go test -C test ./story -run 'ASilentHolder|PassesThrough'`, and at full size by
`fletch-lab sim --workload workloads/flapping-region.json --slowdown 1.4 --no-check --until 66s`.

## The throttle of a hot object swung, and kept carts abroad for half a second
Its credit rose and fell by fixed steps, faster than their effect could be seen. Shown by `go test ./internal/core/exec/access -run StaysBusy`.

## A leader that was far behind with its input could not hand over
It waited for an acknowledgement that lay in its sockets, until the handover timed out ([journal](../fitness.md#what-only-400-proxies-showed)).
Shown by `go test ./internal/core/replica -run HearsAcknowledgementsLate`.

## A proxy with only empty replicas never counted as full
It reckoned that they took no memory at all, so the first write of a new cluster ran under any budget. Shown by `fletch-lab sim --seed 2091369` at 2432beb.

## A shelf kept a dead voter for ever when there was no room for five
With four proxies left and a fifth dead but not removed, a group kept all five voters, in the belief that four of five are safer than three of three. But
two of the four share a region, so the group could not lose that one, and the cluster never settled. A group now shrinks to three once the missing
proxies have been away for `--retire-after`. Shown by `go test ./internal/core/node -run NoHopeOfFive`, and found by `fletch-lab sim --seed 1052685672731` at b7e0c67.

## A flood of connections got a shopper a 503 from the HTTP library
The library had a limit of its own, and counted connections that had been evicted but whose goroutines had yet to end. Only the registry limits now.
Shown on busy cores by `go test -race ./internal/shell/api -run AFloodOfConnections -count 150`.

## One caller's cheap calls filled every round, and a neighbour's waited behind thousands
What did not fit into a round was postponed, whoever had sent it. A full round now has a little [overtime](../costly-calls.md#overtime) for each caller.
Shown by `fletch-lab attack almost-costly --size 4000` and `go test -C test ./story -run AnotherCallerPasses`.

## In the lab, one hanging region used up its generator's connections
Generators were dealt whole regions, and three healthy regions waited behind the busiest. Each now has a part of every region ([journal](../dealing-the-load.md)).
Shown by `held_back` in `fletch-lab node workloads/flapping-region.json` at 400 proxies, at 2432beb.

## After a failover, parcels from the old leader's outbox took an extra round trip
The new leader probed each long lane with its last parcel, as it would a silent taker. Shown by `go test -C test ./story -run WholeOutbox`.

## A run of over five minutes could not learn the outcomes of its early writes
The lab asked for them after the play, when their receipts had expired, and the checker had to guess. It now asks in time ([journal](../unknown-outcomes.md#asking-in-time)).
Shown by `go test -C lab ./load -run LostAnswers`.

## An object followed its user to a shelf that its holder could not reach
The parcel could not be taken back, so the object was out of everyone's reach until the link returned. A migration now waits for its taker to answer a probe.
Shown by `go test -C test ./story -run HolderCannotReach`.
## A frame could be sent on a link just as it was ended for being unwanted
The request was sent again 0.8 s later. We found this by reading, in search of a checkout of 981 ms on a healthy cluster. Shown by `go test ./internal/shell/transport -run AboutToBeEnded`.

## A want that overtook a returning object was dropped
Its checkout waited 0.7 s for the want to be repeated. Shown by `go test ./internal/core/exec/adaptive -run Overtakes`.

## A starved proxy offered to relay again, and its throttle bound its successor
See [the journal](../fitness.md#the-second-look-at-400-proxies-and-a-slower-machine). Shown by `go test ./internal/core/node -run HearsNothingForASecond`
and `go test ./internal/core/origin -run SentMoreThanTheLast`.

## A failover past a dead successor ended attempts that were about to be answered
Its voters reported an outage after a second, though a majority was there to elect a leader. They now wait for two in that case.
Shown by `go test -C test ./story -run PastADeadSuccessor`.
## The documented storefront token bought ten seats for ten cents
It could call every procedure, and so `shop.reprice`. A checkout could also leave out the price book and pay the face price, or name a cart whose value
said that it was a price book. Tokens can now be limited to named procedures, and the shop goes by keys ([journal](../callers.md)).
Shown by `go test ./examples/shop -run NoChoiceOfKeys` and `go test -C test ./e2e -run HostileShopper`.
## A follow-up that was put off while the clocks were ahead waited for as long as they had been wrong
The pause was dated by the wall clocks. It now goes by the monotonic clock. The simulator found it in 2 of 400 seeds.
Shown by `go test ./internal/core/followup -run PauseDoesNotOutlast`.

## A wave of follow-ups from many shelves kept one holder 0.6 s behind
Each shelf went back to its full window whenever the holder's credits lapsed ([journal](../follow-ups.md#a-wave)). Shown by `go test ./internal/core/followup -run SlowsDown`.
## A follow-up ran 57 s early, or a day late, though most clocks were right
A shelf's time was the median of the voters that its leader had just heard, so a wrong minority decided while right ones were silent. A proxy's own estimate, for IDs, tokens and
certificates, had the same flaw ([journal](../wrong-clocks.md#a-minority-of-wrong-clocks-while-others-are-silent)).
Shown by `go test -C test ./story -run 'NotEarly|ShelfsTime|ClustersTime'`. The simulator's new fault `wrong-minority` finds it in 4 of 63 seeds that draw it, if the cure is taken out.

## Wrong clocks that crept away took a shelf's time along
While two voters of five were silent, the time as last known was set to the median of the rest, so it stayed near two wrong clocks however far they went in small steps.
It now moves only when it is outside the clocks that could be the median. Shown by `go test -C test ./story -run DriftsAway`.

## The simulated operator could not drop a failed follow-up in time
The fault was the test's. Ten of fifteen proxies had left, and its operator kept asking those. Once the faults have stopped it now asks only members, within the same limit.
Seen in one of 290 seeds with `wrong-minority`.

## A call could be forgotten until the next failover, if clocks stepped back while its carrier was away
The entry from the carrier's earlier stay went back into the queue, where it replaced the current one, and was tried only once. Found by reading.
Shown by `go test ./internal/core/followup -run StepBack`.

## A follow-up could run older code than its maker had
Its carrier took it to a proxy that had yet to hear of the deploy. If the old code rejected it, it was lost. It now remembers its module's version, and waits for that.
Shown by `go test -C test ./story -run OlderCode`.

## A shelf without a bucket of its region had room for only 256 follow-ups on a key
It could make no stubs, so the operation's first object carried them all. That object then barred further ones on any shelf. Every shelf now has a bucket, and uses any
([journal](../follow-ups.md)). Shown by `go test -C test ./story -run WithoutBuckets`.

## A shopper whose clock was a minute fast could buy nothing
Her browser dated each operation ID, and the cluster refused them all. The client now takes the time from the proxies' answers
([journal](../storefront.md#a-shoppers-clock)). Shown by `go test -C lab ./browser -run Storefront`.

## Every allotment of a sale was born beside its block
An object that a follow-up created got its home at the follow-up's origin, and after a first fix still did if a buyer had left a stub for it. Shown by `go test ./internal/core/followup -run BornInTheRegion`.

## A sale with allotments collapsed as it sold out, if its holder was short of time
Buyers asked again while they waited for seats that only follow-ups could bring back, and the follow-ups gave way to the buyers
([journal](../allotments.md#the-collapse)). Shown by `fletch-lab sim --workload workloads/sell-out.json --proxies 3 --scale 0.1 --shop allotted --slowdown 1.6`.

## A refill could take a quiet block across the ocean and back, for nothing
A shelf that the follow-up's carrier had passed made an attempt of its own, which met the block after the run and took it along to find the carrier.
Shown by `go test ./library/allot -run RefillsMove`.
## One stranded shelf, or one voter out of touch, ended every slow attempt in the cluster
For as long as it lasted, no read of over 1.2 s could succeed on any object ([journal](../outages.md#sparing-the-bystanders)).
Shown by `go test -C test ./story -run SlowAttempt`.

## A read could miss an operation whose follow-up had already been seen to run
A stub that is used again may still be wanted by a late attempt at its last follow-up. A courier could then take it away with the new one, before the holder knew that the maker had
committed. The stub was not in the maker's dependency set, so reads did not wait. We found this by reading. Shown by `go test ./internal/core/followup -run SeesItsMakers`.

## Operations that waited for a stranded object passed their other objects back and forth
Each gave them up, since it could not finish, and asked for them again at once. Under `pull` that made ten times the usual number of moves.
Shown by `go test -C test ./story -run FightOver`.
## After a short fault, baskets could stay slow for good, on idle processors
Busy objects that were needed together kept being lent between two regions ([journal](../the-centre.md#a-collapse-with-idle-processors)).
Shown at 84ec94b by `fletch-lab sim --workload draw:1175:45 --regions 10 --proxies 4 --scale 0.1`, and by `go test ./internal/core/exec/adaptive -run 'LateOne|StillGathering'`.
## A deposed holder left its own clients waiting
It heard of its successor while it still led, so the retries that this set off went to its own draft again, and nothing sent them on when it stepped down. They waited up to
1.2 s more, and could be refused meanwhile. Now it retries them as its term ends. Shown by `go test -C test ./story -run RetriesItsOwnClients`.

## Watchers got nothing for 0.7 s after a failover had ended
While the holder was silent, feeds read for themselves, and then waited 800 ms for those reads to be answered, even on the new holder. Now the news of a leader
repeats them. The story had passed only at its own seed, and failed at 13 of 16 others. Shown by `go test ./internal/core/watch -run OutlivesAHub -seed 1`.

## Seats that were lent to a misspelt region never came back
The block then said "try again" for ever. It now lends only to regions that have answered. Shown by `go test ./library/allot -run Misspelt`.

## A late request for a refill could open an allotment that its block never called back
The block had been closed and opened again meanwhile, and answered for a region that it no longer listed. Its buyers then heard "try again" for ever.
Shown by `fletch-lab sim --seed 7350057 --buyers 150`, and `go test ./library/allot -run AnOldRequest`.
## Contested objects piled up at the centre until it served few of them
Nothing ever stopped them coming ([journal](../the-centre.md#when-the-centre-is-full)). Shown by `go test ./internal/core/exec/adaptive -run FullCentre`, and by
`fletch-lab sim --workload lab/plans/full-centre.json --no-check --regions 20 --proxies 5 --scale 0.35`.
## A deploy with a typo looked like "sold out", and an empty file could replace a live module
No log, metric or alert told a procedure's errors from its rejections ([journal](../bad-deploys.md)).
Shown by `go test -C test ./e2e -run ADeployWithATypo`.
## Retrying or dropping a follow-up left no line in the log
Each handler wrote its own, and these did not. The router now writes it ([journal](../lost-tokens.md)).
Shown by `go test ./internal/shell/api -run EveryActOfAnAdmin`.

## The simulator's sale overwrote objects that a late call still needed
A checkout that its buyer had given up on ran 39 s later, as it may, on a copy of the prices that the final writes had replaced. The sale now gets an outcome for every such call first.

## A module without a source in a backup would have stopped the leader of the atlas
Restores and the removal of modules were written side by side, and an empty source came to mean a removal. Found by the linter, as an error that nobody checked. Shown by `go test ./internal/shell/api -run RestoreReplaces`.
## A shelf whose load starved its holder went round all its voters, unthrottled
Each new leader began without a throttle, was starved in turn, and handed over ([journal](../fitness.md#a-hot-potato)).
Shown by `go test -C test ./story -run 'StarvedToo|SuccessorThatWaits'`, and at 1b81961 by `overload` on machines whose hosts took half of their time.
## A watch that was read slowly stayed live, however far behind it was
The client's socket holds hundreds of states, and reading them was no silence. Heartbeats now carry a time ([journal](../watches.md#a-reader-that-is-behind)).
Shown by `go test -C client . -run AWatchGoesOn`.
## The lab's watchers hung up before the last write, and blamed the cluster
They left 3 s after their own generator had finished, with states unread, and while a later generator was still writing. Shown by `go test -C lab ./watchers -run Starved`.
## Thousands of ordinary clients starved a proxy's peers
Every packet and every sync waited behind all the clients that were ready, which caused elections ([journal](../peers-first.md)).
Shown by `fletch-lab attack reads-crowd`.

## A proxy ran on two processors for many seconds after its heap had grown
The one that was borrowed for enlarging pages was kept through the rests in between. Shown by the CPU of an operation in
`fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --seconds 0.4` ([journal](../hot-holder.md#what-peak-costs)).

## A holder could lag for over a second before it began to throttle a rush
It waited for the object's rate, which has a memory of two seconds, and work that was lined up for the helper did not count as waiting.
Shown by `go test ./internal/sim -run RushIsRationed`.

## The simulator's operator put off a recovery for a minute
The fault was the test's. Its operator waits until wrong clocks are repaired, and also waited while late copies of messages still carried their readings, which no
real operator can know. In seed 32 that took 58 of the 90 s that are allowed, the recovery took its usual 17, and four listings ended 2 s late. A recovery goes only by clocks in answers that its
leader can date, so it has no need of that wait. The operator now acts 5 s after the repair, amid the late messages, and the limit is the same.
Shown by `go test ./internal/sim -run LateMessagesWithWrongClocks`, and by `-run 'RecoveryUnderLoad/seed' -recovery.first 32 -recovery.seeds 1`.

## A retry that arrived just before a restore ran a second time after it
Only its origin compared its ID with the backup's, once, when the cluster knew of no backup yet. The holder now does so instead. Found by reading.
Shown by `go test ./internal/core/backup -run RetryThatWaitsThroughARestore`.

## A write that was waiting when a restore began took the place of restored objects
A closed cluster stopped routing requests, but one that already waited for a stub ran when its parcel came. Its versions were above the floor, so its objects passed
for loaded, and the backup's values were lost without an error. Nothing runs during a restore now. Found by reading.
Shown by `go test ./internal/core/backup -run WriteThatWaitsForAStub`.

## A restore took a cluster for empty while a write was committing
Shelves reported only their committed objects. They now count their drafts and outboxes too. Found by reading.
Shown by `go test ./internal/core/backup -run WriteThatHasYetToCommit`.

## A restore took a cluster for empty while an object moved, or while another leader wrote
The shelves' reports were of different moments. A closed shelf now takes no parcels, and is asked again once all proxies have closed. Found by reading.
Shown by `go test ./internal/core/backup -run BetweenTwoReports`.

## A restore undid a deploy that was made during it
The deploy was acknowledged, and the backup's module then took its place. It is now refused. Found by reading.
Shown by `go test ./internal/core/backup -run NoDeploy`.

## A new shelf that lost two voters was stranded if a third had never heard its leader
A first voter started unsure, like a replica that has restarted, and two sure voters and an unsure one elect nobody. A shelf can open without one first voter: after 15 s, or because
a recovery of the atlas cannot rule out that it had opened. The atlas now names the processes that were running when it planned the shelf, and those start sure
([journal](../rejoining.md#first-voters)). Found by `fletch-lab sim --seed 910046` at 8ec8cff, and shown by `go test ./internal/core/replica -run NeverHeardItsLeader`.

## The lab excused a proxy that fell silent while it owed a write
Watchers waited for a heartbeat before they left, so they stayed until the write came or they turned stale. They now leave after 3 s if their socket has been empty for a second.
Shown by `go test -C lab ./watchers -run Starved/after_a_silence`.

## The lab still excused a proxy that sent other events and no heartbeats, or that answered late
Its socket was never empty for a second, or it had none yet. After 3 s a watcher now leaves as soon as it has no stream, or has read all that there is. Found by a review.
Shown by `go test -C lab ./watchers -run Withholding`.

## A contested object was sent to a centre that its holder could not reach
It stayed in its parcel, out of everybody's reach, until the partial cut ended. Holders now keep probing the centre. Found by reading.
Shown by `go test ./internal/core/exec/adaptive -run OutOfReach`.

## An operator could not drop a follow-up that wrong clocks had put off
The same clocks had left its carrier answering 410 to new IDs. A drop whose follow-up is still there cannot have run, so it no longer needs a receipt to tell.
Shown by `go test ./internal/core/followup -run TooOld`, and found by `fletch-lab sim --seed 6500082` at b7bf93a.

## Every proxy would have crashed once a later version added a field to objects
Packed objects and archived receipts were read by hand, by code that stopped at a struct of another length. It would have struck only after the version had risen, with no way back.
Such a struct now goes to its generated decoder. Shown by `make upgrade`.

## A busy region that turned slow could collapse its neighbours
No answer was wrong, but up to three operations in ten went unanswered for as long as the load lasted. It took machines with little to spare ([journal](../a-saturated-holder.md#on-real-machines)). The next entry was one cause.
With admission, `flapping-region` recovered at 400 proxies, in its one run ([journal](../keeping-up.md#where-it-stands)).

## Wants and parcels crowded out a saturated holder's operations
Wants and parcels waited in a saturated holder's queue, were repeated, and in the end were all that it worked on. [The journal](../a-saturated-holder.md) has the other causes.
Shown by `fletch-lab sim --workload lab/plans/slow-region.json --regions 6 --scale 0.15 --rate 43000 --cores 16 --slowdown 2.5 --seed 2 --no-check` at adef2c8.

## The shelf of a dead proxy could go round its voters, starving each
A proxy counted as standing in only while the shelf's home was up. Shown by `go test -C test ./story -run DeadProxyToo`.

## A revoked token still admitted a proxy, through one that had missed the revocation
Only the proxy that took a command checked its token. One that had been down or cut off passed the command on when it was back. So a join token that a rotation had ended could
make a member, and a revoked admin token another token. The controller now checks the token too. Found by reading. Shown by `go test ./internal/core/node -run RevokedToken`.

## The last copy of the authority's key could leave the cluster
A leaving keeper waited only for `--retire-after`, or three seconds of silence, and then erased its key. If its successors were down for that long, the key was lost.
It now stays while no proxy that stays has the key. Found by reading. Shown by `go test ./internal/core/controller -run LastCopy`.

## Keepers erased the key before all their named successors had it
One that was absent was not waited for, so five copies could become one. Found by reading. Shown by `go test ./internal/core/controller -run EveryNamed`.

## A proxy with a fast clock showed clients the next authority too early
It chose by its own clock, by which its current certificate had ended. It now goes by the cluster's. Found by reading. Shown by `go test ./internal/shell/pki -run FastClock`.
## A busy lane never caught up after a short fault
A taker drops the express parcels that follow a gap, and its giver sent only 512 again in each 0.4 s. A lane with more traffic than that fell behind for good.
Each confirmation now lets more parcels go, and no timer does while the taker makes progress ([journal](../catching-up.md)). Shown by `go test -C test ./story -run BusyLaneCatchesUp`.

## An operation could run twice, with no fault
Only committed receipts could be spilled, and the leader inferred which those were. After a late follow-up's receipt had expired, it took a new one for committed, and a duplicate found none.
A leader now keeps all that it spills until the spill commits ([journal](../receipts.md#spilling-receipts-that-have-not-committed)). Shown by `go test -C test ./story -run UncommittedReceipt`.

## An object that was always lent never spilled its receipts
It was never committed on the shelf where its operations ran, so a cart of one byte travelled in 19 MB. The cure is the same. Shown by `go test -C test ./story -run TravellersParcels`.

## A deposed leader crashed on a second copy of an object
The earlier cure covered only a parcel with a later state. An earlier state, a parcel that came back from a sealed shelf, or a recovery's plan still stopped the process.
A leader whose draft gets a second copy in any way now stops serving and proposing. Shown by `go test -C test ./story -run OutOfOrder` and `go test ./internal/core/custody -run SecondCopy`.

## All the buckets for one shelf moved in one parcel
With 128,000 long names that was 27 MB, in one message and one log entry, and a link drops heartbeats beyond 16 MiB. Buckets now fill parcels as objects do, and 8 MiB are on the way at once.
Shown by `go test ./internal/core/custody -run FullBuckets`.

## A request for a stranded shelf made that shelf a partner
It took no objects along, but even a give of nothing began a partnership. If the giver's leader died just then, the next waited for the stranded shelf, and could not serve either.
A partnership now begins only with a real give, to a shelf that answers. Shown by `go test -C test ./story -run BecomeAPartner`.

## Nothing named the cause when a restart after a region's loss stopped every shelf
`fletch status` exited with 0, `/readyz` said 200, and `safe-to-stop` had left out the shelves that needed the atlas for their permits. They went by an atlas that had no leader, and by one proxy's
own groups. They now share [one diagnosis](../naming-the-outage.md), which asks the voters. Shown by `go test -C test ./e2e -run StatusPrints` and `go test -C test ./story -run ForetoldNamedAndCured`.

## A few hundred accounts could lock everybody out of a proxy
The limits were for each account, and added up. A connection that had once shown a JWT was never closed while `/healthz` kept it awake, even after its issuer was removed, and
a proxy whose streams were full refused every new one. Now whoever has most gives way ([journal](../giving-way.md)).
Shown by `fletch-lab attack crowd-connections crowd-streams --memory 512 --size 300`, and by `go test ./internal/shell/api -run 'ACrowds|TokensAreRevoked'`.

## Health checks from 600 addresses delayed new connections by 200 ms
They use up the throttle, and a newcomer waited behind all of them at each of five steps. One turn now covers a request, and callers that have had few go first ([journal](../fair-shares.md#a-newcomer-at-the-throttle)).
Shown by `fletch-lab attack crowd-connections crowd-strangers`, and by `go test ./internal/shell/api -run 'AsksForLittle|ATurnCovers'`.

## Watches of made-up keys cost a user nothing
300 accounts that kept watching new ones took three times the processor time that their rates could buy in reads. Absent keys now count against the rate ([journal](../fair-shares.md#made-up-keys)).
Shown by `fletch-lab attack crowd-fleeting-watches`, and by `go test ./internal/shell/api -run WatchingAbsentKeys`.

## A user could go first by backdating her operation ID
Operations that wait for an object go by age, and that was the ID's date. A user's is now that of her attempt's arrival ([journal](../fair-shares.md#false-dates)).
Shown by `go test -C test ./story -run Backdating`.

## Large args cost a user no more than small ones
300 accounts within their rates could keep a holder parsing, and others' calls waited up to 0.9 s. Args now count against the rate ([journal](../fair-shares.md#dear-args)).
Shown by `fletch-lab attack crowd-args crowd-small-args`, and by `go test ./internal/shell/api -run LargeArgs`.

## Not fixed: a crowd that begins with large args delays newcomers for a second
Each account may use five seconds of its rate at once. While 300 do, a new connection's first read takes 100 to 200 ms. Nothing fails ([journal](../fair-shares.md#dear-args)).
Shown by `fletch-lab attack crowd-args crowd-small-args`.

## Quiet streams delayed the news of all others
The writer rested after each pass for as long as its writes warranted, heartbeats included. With 6,000 quiet streams a state waited up to 200 ms.
Heartbeats no longer count. Shown by `go test ./internal/shell/api -run HeartbeatsDoNotLengthen`.

## A withdrawn want could cancel the next one
The withdrawal followed its object by way of its own taker and back home, and arrived just after a new want of the same operation. That checkout waited 0.7 s for the want
to be repeated. Shown by `go test ./internal/core/exec/adaptive -run WithdrawalEnds`.

## A light object could be lent to its own region for ever
Only operations that ran on its shelf could set it moving, and none did. Shown by `go test ./internal/core/exec/adaptive -run BorrowedByItsOwnRegion`.

## Not fixed: a sale that shares baskets with an overloaded one shares its backlog
Both end up on one holder, which stays full while the refused shoppers retry. No answer is wrong, but checkouts still take seconds 10 s after the rush ([journal](../going-home.md#what-is-left)).
Shown by `fletch-lab draw --seed 20057 --seconds 45`, played with `fletch-lab sim --workload FILE --regions 10 --proxies 4 --scale 0.1 --no-check`.

## A hot object that migrated to its queued visits was carried back by them
A visit that left its queue took along all of its objects that were on the shelf, also one that had come meanwhile. No answer was wrong, but the hot object lost a round trip.
Such a visit is now placed again. Found by reading. Shown by `go test -C test ./story -run ComesToItsQueuedVisits`.

## A procedure's name that was not UTF-8 could make the metrics panic
Names became labels unchecked, if their call got an outcome. Found by fuzzing, whose backend runs any name. Shown by `go test ./internal/shell/api -run FuzzRequest/name-not-utf8`.

## One stored value made every later backup unrestorable
A value could be nested as deep as the parser allows, and a backup's line adds a level. `fletch backup` never read what it wrote. Values may now be nested 200 deep, and a backup is checked by the restore's own code
while it is written ([journal](../backups.md#whatever-is-backed-up-must-restore)). Shown by `go test ./internal/shell/backup -run ARestoreWouldRefuse`.

## A cluster could hold other things that a restore refused, or a client could not read
They were a setup of over 8 MiB, a module that is not UTF-8 or that compiles too slowly on the new machines, and an import that used up all regions or versions. Python's client failed on an integer of over 4,300 digits.
Found by reading. Shown by `go test ./internal/shell/... -run 'SetupStopsGrowing|JSONCannotCarry|ImportLeavesRoom'`, and by `test_the_deepest_value…` in `make clients`.

## A backup was not one instant
Its markers had to be within about 10 ms of each other, and a leader whose term began after the cut served for a round before it marked. A leader now marks first, and then proposes nothing for 200 ms
([journal](../backups.md#it-was-not-one-instant)). Seen in `reports/busy-hosts/backup-400-2.json.gz`, and shown by `go test ./internal/core/backup -run 'ThoughClocksDiffer|TermBeginsAfterTheCut'`.

## An allotted sale could not call its seats back while one replica was three quarters full
From 70%, writes that add over 4 KiB are refused, and so was the follow-up that sends a grant to each of five regions. Small checkouts went on until the block was empty, and 95 of
200 seats stayed in allotments. Only a full replica now holds up a follow-up for 0 seconds later, and `close_block` leaves its grants to one.
Shown by `go test -C test ./story -run ThreeQuartersFull`.

## The timer of an old reserve ended a newer hold
It released all that the cart held of the block, so a shopper who had bought and then reserved again lost her new seats within seconds. The shop and the library of allotments both did so.
A hold now notes each reserve's seats under its ID, and a timer gives back only those. The storefront's timers already named what they end.
Shown by `go test -C test ./story -run AnOldReserve` and `go test ./library/allot -run OwnSeatsAlone`.

## The storefront's bank could read and spoil shoppers' accounts
`confirm` took its second key for a payment, whatever it was, and the bank's token may name any key under `show/`. So it could have an account returned, or write a payment where a shopper had yet
to join. Every procedure that a client may call now checks its keys, and `admit` and `mark` run only as follow-ups. Shown by `go test ./examples/storefront -run PassOneObjectOff`.

## A shopper whose clock was two minutes fast could never buy from allotments
The TypeScript client dates its operation IDs by the cluster's time, but its `Buyer` made her own by the device's. The Go and Python clients always went by the device's.
Each now makes all its IDs in one place, by the time that proxies tell users. Shown by `make clients` and `go test -C client -run ADeviceWhoseClock`.

## `.ci/run` could not pass on a fresh machine
It installed Debian 12's Node 18, and the TypeScript client needs 20. On Node 22 the client's tests did not start, since `node --test` no longer takes a folder.
It now fetches Node 22 into `bin/` if the machine's is too old. Shown by `make clients` under either version.

## One shopper could take an event from its buyers
Each of her calls counted as demand for every key that it named, also if it was rejected. So 76 checkouts a second of 13 blocks outweighed 200 of one. No answer was wrong.
Users now count by heads, and their rejected calls have no say ([journal](../valid-accounts.md)). Shown by `go test -C test ./story -run StaysWithItsBuyers` and `fletch-lab attack sale-rejected`.

## A crowd within its rates could fill memory with receipts
A failed call cost its caller no more than a good one, and left a larger receipt. Once memory was short, everybody was refused alike ([journal](../valid-accounts.md)).
Shown by `go test -C test ./story -run HoldMostReceipts` and `fletch-lab attack crowd-failures crowd-receipts`.

## The lab blamed a watcher for a network that stalled
It hung up once a watcher's socket was empty 3 s after the last write, though a proxy has 2 s to write and its client 3 s more to notice a silence. It now reads on, and goes by when the
heartbeats were written ([journal](../watches.md#a-stream-that-stalls-at-the-end)). Shown by `go test -C lab ./watchers -run AStalledNetwork`.

## A full window put prompt follow-ups off for ten seconds at a time
No answer was wrong. Shown by `bin/fletch-lab sim --seed 4758 --seeds 1`, whose window is 3.

## A lane that had fallen behind never caught up
No answer was wrong. After a lost parcel a lane sends at most 8 MB again in a round trip, but it was given new parcels at any rate. With that limit lowered, two shelves kept each other's lanes full.
Objects spent over ten seconds in an outbox, so the operations that wanted them gave up and were sent again. A lane is now given no more until its whole backlog is on the way.
Shown by `go test ./internal/core/custody -run NoMoreUntil`, and by `fletch-lab sim --seed 1799342319` at 8875be4.

## Clients that were told to wait the same second all returned together
Their jitter began at 25 ms, though `Retry-After` is in whole seconds. It is now a second ([journal](../clients-under-overload.md)). No answer was wrong.
Shown by `go test -C client -run ReturnsAtItsTurn` and `make clients`.

## Proxies that were only full took themselves for unfit, and passed their shelves round
A wait for a shared processor counted as starvation, and made probes and syncs seem slow. The successor was as full. Shown by `go test -C test ./story -run 'FleetThatIsFull|DoesNotBlame|VoterWithRoom'`.

## One proxy took over five shelves of a region
Each chose its successor by loads that the others were about to change. Shown by `go test ./internal/core/controller -run DifferentSuccessors` and `go test -C test ./story -run EndUpOnDifferent`.

## Mild overload barely slowed a wave of follow-ups
No answer was wrong. A window shrank by a small part of how far its holder's wait was over the target. Of 640 calls that fell due together, 181 ran in two seconds at waits of 640 ms,
and the test passed only with a wait of 8 s, which no holder can report. A window now shrinks by that excess as a part of its round trip, and the test reports 640 ms.
Shown at 009a326 by `go test ./internal/core/followup -run AWaveSlowsDown`.

## A wave passed the clients of a full holder
No answer was wrong. Once each priority had its own window, an idle one started at its first size though a higher priority was held back. 33 follow-ups ran where 8 may.
It now starts at the least size. Shown at 9af43c6 by `go test ./internal/core/followup -run AWaveYields`.

## Requests were refused early where no holder was full
A request's wait for a window was cut by the round trip, so that its client would send no copy. A failover, a tour under pull or a wave to a far holder then got requests refused that
would soon have left. The wait is now cut only if the holder or the origin is full.
Shown at 9af43c6 by `go test ./internal/core/... -run 'TermBeginsAfterTheCut|TourTogether|AWaveGetsNoRead'`.

## Not fixed: a proxy that only reads a distant hot object has some reads refused
No answer is wrong. Such reads pass their window, unless the holder is silent. But only answers that pass a window end a silence, so with no operations beside them they
line up for one round trip in every second. If the holder is full, a few are then refused: 10 of 3,000 in `TestReadsOfADistantHotObjectPassItsFullHoldersWindow` without its buyer.

## A recovery waited for each part of its plan to commit
No answer was wrong. A successor with replicas abroad revived six parts a second, and with lowered thresholds a plan of one bucket in each part outlasted the 90 s that a seed allows.
Up to four parts are now under way. Shown at 9af43c6 by `go test ./internal/sim -run RecoveryUnderLoadWithLowThresholds`.

## A stutter that followed the leader sent a shelf round its voters again
1f3c2b0 deleted the rule that a starved stand-in keeps a shelf for 15 s, and changed its two stories so that the successor only waited for a processor. With real stops, the shelf changed
holder in 15 of 20 rounds of three seconds. The rule and the stories are back. Shown by `go test -C test ./story -run 'StarvedToo|AStarvedSuccessor'`.

## A crowd of users starved beside a busy service
A service weighed as much as all the users who waited, so once users came as fast as the line moved they got none of 10,000 turns. Users and services now take turns.
Shown by `go test ./internal/core/admission -run Crowd`.

## A client could earn a place at the door
An announced length of 2³⁹ bytes overflowed to a negative cost, and an escaped letter in a procedure's name hid its low priority. Listings and probes, which pass no window, travelled as `high`.
Shown by the tests in `internal/shell/api/doorabuse_test.go` and `test/story/shares_test.go`.

## Admission was unfair in three ways
No answer was wrong. Each test fails at bd5eae2.
- One caller's flood shortened the patience of its whole priority, so 9 of 14 modest callers were refused. Patience no longer depends on refusals
  (`go test -C test ./story -run AFloodGetsNoModest`).
- 16,384 reads that waited for one shelf filled their proxy, and a checkout on another shelf then got 503. Reads now leave an eighth of that room to operations
  (`go test -C test ./story -run KeepNoBuyer`).
- A dear request inherited the turn of a cheap one that expired before it. It now pays the difference (`go test ./internal/core/admission -run DoesNotInherit`).

**Not fixed,** from reading the code: a watch's reads travel as `high`, and a user's follow-ups count as a service's.

## A holder that diverted its clients looked like an outage
Its 503s paged as failing requests, the cluster did not count as settled, and it refused `/ca.pem` and the authority's routes. A client that knew no other proxy got nothing for as long as the rush lasted.
Now only `/readyz` and `fletch_ready` follow it, and such a client sends `Fletch-Last-Resort`. Shown by `go test ./internal/shell/api -run Diverts` and `make alerts`.

## Refusals could crowd out a holder's queued work
A round took on a fixed number of writes, however long the refusals of its own proxy's clients made it. With that number lowered to 3, a holder did 60 writes a second, and a rush outlasted the 90 s that a seed allows.
No answer was wrong. A round now has at least as much room as the last spent on refusals ([journal](../low-thresholds.md)). Shown by `go test ./internal/sim -run RefusalsDoNotCrowd`,
and at 8875be4 by `bin/fletch-lab sim --seed 1799324008 --seeds 1`, and seeds 1799327076 and 1799348217.

## The simulator told a busy proxy that it had been stopped
A round lasted longer for each input, but the process's clock said that it never ran. At 1.6 ms an input, the reports of 1,000 proxies are more than the atlas's leader has time for.
So each leader in turn took itself for starved, and gave up the atlas and its own shelf. The same befell one shelf that many proxies probed. A kernel counts that time as running, and now the simulator does too,
except in the fault that slows all rounds. The core did not change. Shown by `go test -C test ./story -run MoreWorkThanTime`, and at 8875be4 by `bin/fletch-lab sim --seed 1799339299`.
**Not fixed:** if real stops follow the atlas's leader, as when a host steals more from a machine that asks for more, only probations slow the atlas's way round its voters. A least tenure of 15 s for the atlas and for stand-ins did not make that seed settle.

## Not fixed: one caller's almost costly calls can go before everybody's
No answer is wrong. When they come through 25 origins, all 400 run before another caller's write, where 100 may. The work queue is in order of arrival and stops when a round is full, so a new
request never gets to its caller's overtime. Shown by the test of 11ec958.

## A long listing could time out for ever
No answer was wrong. A page sends all its reads at once, and failed if any was unanswered, so the client's next try began again from nothing. With lowered thresholds a holder had room for 20 reads
at once and dropped the rest. A page had time for three tries, and about 100 of its keys were on that holder. Priority played no part. A page now ends before the first key that could not be read, and fails
only if that is its first. Such a page still takes its whole timeout, since its reads pass no window ([journal](../low-thresholds.md)).
Shown by `go test -C test ./story -run 'ReadsOverflow|KeyThatCannotBeRead'`, and at 3fc99d0 by `fletch-lab sim --seed 1002597274086`.

## A full shelf dropped two requests where one was too many
An older request from an origin that had used its share displaced another origin's waiter, and was then dropped too. So a shelf with room for about 30 waiters held 12, and a rush outlasted the 90 s that a seed allows.
No answer was wrong. A request now takes the place of the waiter that it displaces, and spares other origins' first windows ([journal](../low-thresholds.md)).
Shown by `go test ./internal/core/exec -run LeaveAFullShelfFull`, and at 685dec2 by `bin/fletch-lab sim --seed 1799348217`.

## Under `pull`, a backlog on several objects met at several shelves, which took the objects from each other
Starving operations met at the shelf of an object's bucket, and those that needed two objects kept calling them away. All now meet at the centre. Shown by `go test ./internal/core/exec/pull -run NoObjectIsCommon`.

## Under `pull`, each shelf called the objects of a backlog away every ten seconds
A shelf forgot a jam while it was still sending operations to the pool, and a rush outlasted the 90 s that a seed allows. No answer was wrong. Each such operation now renews the jam ([journal](../low-thresholds.md)).
Shown by `go test ./internal/core/exec/pull -run AJamLasts`, and at 9af43c6 by `bin/fletch-lab sim --seed 1799348217`.

## Retries waited for a queue that was not there
News of a leader should have other requests sent again after 330 ms, but the check for a slow holder kept them for 800 ms. And an idle window remembered its last queue for ever, so a request that was lost a minute after a rush
could wait 6 s. Only the window's own estimate now holds a retry back, and an idle window forgets the queue. Shown by `go test ./internal/core/origin -run 'NewsOfALeader|LongGone'`.

## A flood at the door kept the oldest refusals back for as long as it lasted
The newest are told first, and only so many in a poll. Clients that came back at once always took those places. A few in each poll now go to requests that have waited for ten seconds.
Shown by `go test ./internal/shell/api -run AFloodHolds`.

## The simulator took a retirement that had just begun for work left behind
The check was wrong, and nothing was stuck. A late copy of a command made a proxy leave. A new term of the atlas's leader then restarted two timers of a minute, so one atlas both retired that proxy's shelf and
ended the wait for a backup's cut. The last check had no time left, and found that shelf's parcels, 60 ms old. The check keeps its deadline. If a shelf began to retire less than 5 s before, the parcels that it has given since
have until those 5 s are over, and all other work fails at once. Shown by `go test ./internal/sim -run 'Retirement(That|Is|Gives)'`, and at 9af43c6 by `bin/fletch-lab sim --seed 288540574963`.

## A shelf was stranded for good if a first voter restarted before it had heard of the shelf
The shelf had opened without that voter, which got no atlas. Only the process that the atlas named could still create the replica, so after a restart it waited for a leader's snapshot, and did not vote. The other two had restarted as well,
and needed its vote. No disk was lost, and no answer was wrong. A first voter that the shelf still awaits now creates its replica, and is unsure if it has restarted ([journal](../rejoining.md#first-voters)).
Shown by `go test ./internal/core/replica -run StillVotes`, and at 7adf3ad by `bin/fletch-lab sim --seed 1799844365`.

## Two first voters whose disks were older than their shelf voted a write away
The mend above let every first voter start from the genesis while any one of them was awaited. Two that had acknowledged a write and were then rolled back elected a replica that lacked it. That is beyond the bound on old disks,
but the atlas had the means to know. It now lists the voters that it awaits, and only those create a replica. Shown by `go test ./internal/core/replica -run ForgottenTheirShelf`.

## Not fixed: limits of diverting, of turns and of shared reads
No answer is wrong. These were found by reading, and none has been measured.
- A proxy diverts by what a neighbour said up to 5 s ago, and does not know whether that one is stopping or cut off. So two full holders can both divert for that long.
- The refusals of a proxy that diverts pass no door, so their number in a poll has no bound.
- One caller who keeps requests for a hot object queued for 300 ms in every 10 s keeps the holder backlogged. That stops the migration of all its objects.
- All callers of one priority and one holder share a proxy's turns. One who ignores `Retry-After` takes them all, and anybody else who is refused is then sent away for half a minute or more, or a buyer for about 10 to 20 s. Since mended: [bug 1160](bug-1160-one-caller-takes-all-turns.md).
- Reads of a distant hot object pass no window, and are merged only where they leave the region. Nothing slows them for the sake of the hub that merges them.

## Clients could starve a full proxy's core
No answer was wrong. The door renewed its quota while a round was under way, and neither refusals nor handshakes had a bound. A full proxy made one round a second, and a fleet answered almost nothing
([journal](../keeping-up.md)). Shown by `go test ./internal/shell/api -run 'Door|Handshake'`, and on real machines by `workloads/stairs.json` at 87aaf51.

## Not fixed: where overload still misses its goals
No answer is wrong. [The journal](../keeping-up.md#what-it-costs-and-what-to-try-next) has the runs, and what we would try.
- On shared cores the door refuses reads before the processors are used up, and a surge of three times the capacity may not be over 40 s later.
- A passing stall gets some reads refused, well below capacity.
- A holder that diverts refuses requests for any object. A client that never tries another proxy then fails, as the honest neighbour does under `fletch-lab attack ids-backdated`.
- A sale near its holder's capacity may stay slow after a fault of that holder, since its successor has less room.
- `fletch-lab attack crowd-connections` got honest shoppers refused in one run, on a machine that was slow before it began.
- The fault simulator does not divert clients.
