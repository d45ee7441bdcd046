# Rejoining: one rule instead of two protocols

Since [bug 1](bugs/bug-01-two-old-disks.md), unsure replicas count only if all voters answer, and since [bug 68](bugs/bug-68-unsure-answers-outlast-a-freeze.md) with no timer.

## The problem
A replica that restarts cannot know that its disk is current. The design had two mechanisms for that: probation under a
living leader, and a survey of logs ("four of five, ask again until it stops changing") for when everyone has restarted.
etcd/raft knows nothing of either, so both have to be built around it.

## Options
1. **A new Raft ID on every restart**, joining as a learner. Simple to state, but a rolling restart would copy every shelf
   five times, and a power cut everywhere still needs the survey under the old IDs. Not built.
2. **The survey as designed.** Working through it on paper gave a counterexample. A, which the survey misses, has its own
   vote, a forgotten vote of X that is still in flight, and Y's vote cast *after* Y's last report. A and the survey's
   coordinator can then lead the same term. Asking again narrows the window and never closes it: reporters have to promise.
3. **A report that is a promise is a vote.** Raft's vote already says "your log is at least as good as mine, and I will not
   go back to an earlier term". So the survey is just an election that needs four votes of five. The same arithmetic covers
   acknowledgements and leases, which gives one rule: *an unsure replica's word counts only in a quorum that is one larger*.

We chose 3 (`internal/replica/unsure.go`, under 200 lines). A new learner, a single restart
and a power cut all take the same path, so that path runs on every start and not once a year.

## Making Raft obey it from outside
- Votes of unsure replicas are withheld, and shown to Raft together once there are enough.
- An acknowledgement is shown to Raft only up to the index that is committed by our rule. Counting it so far is harmless.
- A heartbeat's commit index is clamped to what the follower has itself matched in this run. Raft panics on a shortened log,
  and worse, would commit a divergent suffix.
- Raft never lowers its record of what a follower has. We first planned to send a snapshot behind its back, but that fails
  when the lost entries are not yet committed. The leader now simply stands again, which resets the record.

## What we got wrong
The argument on paper assumed that a candidate is the same process from request to answer. The Spin model (`spec/rejoin.pml`)
showed three holes, all in `journal/early-bugs.md`: a stale disk could win the *same* term twice, because Raft repeats a vote; it could
count votes earned by its earlier, longer log; and an unsure word has to expire, or two stale disks that never overlap add up.

## First voters
A new shelf's first voters used to start unsure too, since a proxy cannot tell a new shelf from one that its old disk has forgotten. A shelf can open while one of them is cut off. If it then
lost its region, two sure voters and that one elected nobody, though no proxy had restarted. The simulator found it by a rarer way in: a recovery of the atlas calls a new shelf open if it may have been.

| Option | Verdict |
|---|---|
| Open only with all five, and otherwise plan the shelf again | Deletes a rule, but does not help after a recovery of the atlas. And a lasting partial cut would add a shelf to the atlas every 15 s |
| Have that recovery discard a shelf that a surviving first voter has never heard from | That voter's disk may be the old one, and the shelf may have objects |
| Have the simulator's operator confirm that disk | True, but the promise is that losing a region needs no operator |
| Note each first voter's incarnation in the atlas, as its reports gave it | Chosen. A process that the controller heard before it planned the shelf has had no other replica of it |

The note stays until each first voter is sure or has been replaced, so one that first hears of the shelf when it is open can still create its replica. One that has restarted does not match, and is unsure as before.
The Spin model needed no change: it begins with five sure replicas.

At first, a voter that had restarted did not create its replica of an open shelf at all, and waited for a leader's snapshot. That was a mistake: without a replica it cannot vote, and once the others have
restarted too, there may be no leader without its vote. It now starts from the genesis, unsure. If it has forgotten a replica, that is the same as a disk that was copied just after the genesis, which the rule outvotes.

Letting every first voter do so went too far. Two disks from before the shelf used to abstain, and now voted a confirmed write away. So the note lists the voters that have not been seen to be sure, and only those start from the genesis.
That is at most one when a shelf opens, or all of them if a recovery of the atlas has opened it, until its leader reports. An awaited voter that acknowledges a write and is rolled back before the controller hears of it looks just like one
that never had a replica. It counts as an old disk, and [their bound](../docs/guarantees.md#old-disks) applies.
