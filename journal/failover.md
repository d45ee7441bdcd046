# Failover: two deaths in a row, and a region's work on its neighbour

Since [bug 8](bugs/bug-08-frozen-holder.md), a quorum confirms each read, and the holder's lease only keeps elections rare.

## Where it began
The first holder-loss run stalled for 2.5 to 2.8 s, though a shelf had a new leader after 1.35 s. The rest was requests that nobody
repeated: those sent just before the news, and parcels behind a lane that still counted as stalled. Repeating on the news, and a
lease of 1 s instead of 1.2, gave 1.6 to 1.9 s, at 40 proxies and at 400.

Two deaths a second apart still took up to 3.9 s in the simulator. Origins repeated *so* promptly that the next proxy had not heard
the news, and then backed off for 1.6 s. Waiting 20 ms and starting the back-off anew helped, but not enough: churn at 400 proxies
had stalls of 2.7 s in one run and 3.8 s in another, against a target of 3. We believed that a shorter lease would turn each pause
of a machine into an election. That was wrong: it only took two timers instead of one.

## Two deaths
Each trial plays churn's mix in the simulator, on 10 regions of 4 proxies, at 3,000 operations a second and a sale of 500, with the
lab's rules for retries. It kills the sale's holder and one more proxy, 0.2 to 1.2 s apart and half the time in the same region. The
figure is the trial's longest wait. A *killed* proxy's port refuses connections; a *silent* one's machine is gone.

| | Trials | Killed: worst, median | Silent: worst, median |
|---|---|---|---|
| at first | 96 | 3.46 s, 2.23 s | the same: nothing told them apart |
| a lease of 0.6 s, and no more waiting than that for a suspect | 24 | 2.55, 1.41 | 2.97, 2.28 |
| repeats at once for the shelf in the news | 24 | 2.14, 1.38 | 2.72, 2.11 |
| the same, with more trials and all of the next section | 48 | 2.43, 1.33 | 3.34, 2.13 |
| news at the election; a deposed leader counts as a suspect | 48 | 2.16, 1.22 | 3.07, 2.16 |
| **candidates give way** | 96 | **2.24, 1.22** | **2.97, 2.11** |

With real processes (`churn.json --regions 10 --proxies 4 --scale 0.05`, one run, at the fourth line) the worst stall was 1.7 s, and 1.6 s for the two deaths.

- **The lease and the patience are different things.** The lease is a promise, and is now 0.6 s. The patience before standing is
  still 1 s, so pauses cost no elections. A refused connection cuts the patience down to the lease, and no further, so the hint may be
  wrong. The simulator gives it about live proxies too.
- **0.6 s and not less**, because the leader trusts 0.54 s, and that must cover 0.2 s between heartbeats and a round trip of 0.25 s. A
  holder with still slower links could not be read at all, which had been so from 0.9 s on. Now a read without a lease waits for a commit.
- **"It may still be on its way" was a wrong guess.** Origins gave every request 330 ms before repeating it on the news. One that was
  sent to the dead holder is not on its way.
- **The winner was the last to know.** Its followers learned of it from heartbeats and told whoever asked, while it waited for its first
  commit and passed their requests on to its dead predecessor.
- **Skipping suspects made split votes.** Replicas that suspect different proxies can both think that they are first, which cost 0.85 s.
  So a candidate withdraws for a preferred one. Our first version stood back for a whole ballot, and took 3.52 s when that one died too.

What is left in the silent case is a successor that dies in the instant that it takes over: two patiences, and a way round the world.

## Losing a region
With a region's ten proxies on one 8-core machine, region-loss at 400 proxies gave no wrong answer, but the sale's shelf was slow for
a minute, 0.5% of operations had no answer in 30 s, and there were 40 elections. With cores to spare the longest wait was 2.4 s in the
simulator and 2.8 s with real processes (`region-loss-4x10`).

We reproduced it in a throwaway copy of the simulator that charges for each round, message, request, sync and procedure, and gives a
region's ten proxies five cores between them. Five regions carry their full-scale load and the sale, Osaka dies, and 8 s more of load follow.
The costs are rough, and one factor scales them all. At 2.2 a healthy region uses about two thirds of its cores, and the heir nearly all.

| Factor | At first | Killed | Silent |
|---|---|---|---|
| 1.8 | 3.2, 3.2, 12.1 s | 2.1, 2.2, 4.2 s | 3.7, 3.6 s |
| 2.2 | 14.3, 8.8, 17.0 s; up to 3 needless elections | 2.8, 2.8, 2.8 s | 13.3, 7.3 s |
| 2.6 | 39,867, 55,476 and 10,059 unanswered; up to 28 needless elections | 25.1, 20.1, 2.8 s | 31 and 60 unanswered |

These are longest waits, by seed. No run of the new code had a needless election. At 1.8 a silent loss is a little slower than it was.

**What fed the backlog**, in the order found:
1. **Repeats.** Each piece of news repeated every request, eleven times over, and timers went on from there. Now only requests for the
   shelf in the news go free, and the rest come out of an allowance (`origin/repeat.go`). Alone, that changed little.
2. **One long round.** A new holder got some 25,000 messages in a second, and took half a second over a round. Its heartbeats waited, it
   lost its quorum, and all that it had run was void. Rounds now take 256 pieces of work, and the rest queue (`proxy/intake.go`). This ended
   the needless elections, and with them the collapse.
3. **Parcels.** Every silent 400 ms brought a lane's whole outbox again: 8,163 parcels in a second, for a sale of 2,000 operations. Now
   silence gets only the last parcel, and a taker that lacks the others says so.
4. **The hot object ran away.** With the three above, some runs were *worse* than at first, 24 s against 3. A new holder knew nothing of demand,
   so the first operation took the hot block to its cart, and thousands chased it. Then waiters on both shelves were a second old, and pulled it to and
   fro. Replicas now remember their last 512 writes (`placement/trail.go`), and only a waiter with a busy object of its own insists after a second.
   Gridlock's longest wait in the simulator did not change: 1.6 to 2.0 s before, 1.7 to 2.0 s after.
5. **Thin rations.** Credit was the holder's rate over the number of origins, and clients that wait multiply the origins. With ten that send 450
   a second and 200 that hardly send, the ten got 12 each. Origins now count by what they send.

Smaller, and not measured apart: a holder that answers is doubted less often, a repeat on news keeps its luggage, and requests for a shelf
that is led outside its region skip the hub.

**Wrong guesses.** We expected the scans of waiters in each tick to matter. All ticks together were 4% of a profile.

**Not shown on real machines.** One pair of runs with real processes, two regions of four held to two cores of a busy machine, did not
saturate on the crash: 2.4 s before the five changes and 2.2 s after. The isolation that followed did, and its longest wait was 16.7 s before and 18.3 s after.

**Still weak.** Once a holder rations, the longest waits are those that `Retry-After` asked for, up to 20 s, by a credit that was
lowest in the first moments. And the heirs still get all of a region's shoppers. We did not spread the replicas over more regions: a commit
needs three voters at home or in the nearest region, which leaves one to spread, and the shoppers choose the nearest region themselves.

## On real machines since
With 400 proxies, a region to a machine of 8 cores (`reports/fleet`, one run each), region-loss stalled 2.6 s for the crash and 2.9 s for
the isolation, with every operation answered and redundancy back in 12 s. Proxies had also become [cheaper](one-thread.md), so that does not
tell the two causes apart. `Retry-After` now grows only as the ration lasts (`overload.md`).

Churn stalled 1.2 to 1.9 s at 40 proxies in three runs. At 400 every kill stalled under 1.5 s, but one checkout in the second of a *leave* took
3.7 s. The simulator showed a handover dropping a parcel while its errand went on. That is mended (`journal/early-bugs.md`): in the simulator
the longest wait of a leave fell from 1.44 to 0.83 s, and in the next run at 400 no stall was over 1.4 s
(`reports/couriers`).

## Slow disks
A vote waits for its disk, so with syncs of over a second no election ever ended. Ballots that elect nobody now get longer. An election then
ends, but slowly: with every disk at 2 s, a failover took 59 s.

Then one remote hold took 3.1 s at 40 proxies, again in the second of a leave. Leaves alone did not explain it: 240 of them in the simulator
had no wait over 1.5 s. With churn's own order, a kill, then a join, then a leave, one trial of 32 had 2.4 s. Its trace showed a proxy that had
joined *after* a failover sending three wants to the dead holder, 0.7 s apart. Newcomers now ask who leads, and the same 32 trials had 1.6 s at
worst. The real run left no trace, so that it had this cause is an inference. Three real runs since stalled 1.5, 1.2 and 2.5 s. We took the last for
another leave, wrongly: see [leaving](leaving.md).

## Dear procedures
Rounds were bounded by their number of requests, which assumed that each is cheap. The audit sent 1,500 calls a second of 2 ms each, and
rounds took up to 2.8 s: the holder lost its shelf three times. A round now also ends after two million steps of procedures, and the calls
that did not fit wait for the next (`proxy/intake.go`). The same rush then had no round over 100 ms, and no election.
Rounds are now [bounded by time](costly-calls.md).
