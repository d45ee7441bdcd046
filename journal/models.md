# Modelling parcels, rejoining and changes of voters

## The problem
Express parcels and the "one larger quorum" rule are our own, so no published proof covers them. Their worst cases need a
message to outlive a restart or a failover, which a random simulation seldom arranges.

## Choices
Channels of messages were not tried: their orders multiply states and add no behaviour. In `rejoin.pml` a vote or an
acknowledgement is a mark that counts for ever, and the five replicas are sorted after each step. In `parcels.pml` Raft
is taken as given, and a message that reports a lasting fact is a read of that fact.

| Search | States | Seconds |
|---|---|---|
| rejoin: 2 elections, 2 entries, 1 old disk | 17,467,439 | 80 |
| rejoin: 1 election, 2 entries, a power cut and 1 old disk | 2,747,880, then 504,522 once answers to dead leaders were dropped | 10, then 4 |
| parcels: 3 gives, 3 failovers | 1,621,219 | 4 |
| parcels: 3 gives, 2 failovers, 1 operation, 1 change of partners | 13,785,137 | 35 |
| parcels: everything at once | over 36 million | stopped at 120 |

So CI runs several smaller searches, each with one dimension raised, and `--deep` has the larger ones.

[Couriers](couriers.md) were added to `rejoin.pml` after these counts were made.

## What they showed
1. **An old disk could win one term twice.** Raft repeats a vote for the same candidate, so a leader that came back with
   a disk from before its election was elected again, and could put other entries under the same index and term
   (`BREAK_FIRST_VOTES`).
2. **It could also count votes that were sent to its earlier run**, and judged against a longer log (`BREAK_OWN_VOTES`).
   Both were noticed while writing the model, which confirmed that either alone is fatal, and that the two fixes suffice.
3. **"One old disk at a time" was too weak a bound**, which only the search found. A deposed leader can collect the
   unsure word of one old disk, and after that replica has caught up, the word of another: with two replicas that missed
   the election, that makes four (`BREAK_EXPIRY`).
4. An object that an uncommitted operation has only *read* may not go express (`BREAK_CLEAN_OF_READS`), and a shelf may
   not retire while it alone knows what an express parcel held (`BREAK_SETTLED`). The code already kept both rules.
5. The relay, by which an object passes on by express before its arrival has committed, needs all three of its rules: a
   new leader remembers what passed on (`BREAK_PASSED`), by its count of moves and not by its key alone
   (`BREAK_PASSED_MOVES`), and does not seal the shelf until it has come (`BREAK_SEAL_AFTER_PASSED`). The code kept them.
   The second did not fail at first: swapping two copies is harmless until the search allows a write between them. With
   the relay, 3 gives and 3 failovers are 1,727,509 states.

## A wrong guess
Two shelves seemed enough, but `BREAK_SETTLED` did not fail: the retiring shelf could only empty itself into the giver,
which takes nothing until its fence is answered. The model needed a third place, the heir. Without the demand that every
broken rule fails, it would have passed and proved nothing about that rule.

## Changes of voters
A holder that had missed an atlas steered its shelf back to voters that then erased themselves. The repair has four parts:
plans carry versions into the log, the atlas forgets a former voter only on a committed report, a replica goes only on its
leader's answer, and the atlas knows which voters are constant. `voters.pml` was written beside the code, to check them.

Raft could not be taken as given here, as it is for parcels, because erasing breaks its premise that a replica forgets
nothing. So the model has real terms, votes and logs, and saves elsewhere. No proxy has an atlas: a leader may steer by any
plan ever made, and any replica may ask or be created at any time. That is fewer states and more behaviours, and it shows
that no rule depends on how fresh an atlas is. Replicas cannot be sorted as in `rejoin.pml`, since configurations name them.

| Search | States | Seconds |
|---|---|---|
| 3 voters among 5 proxies, 1 plan, 1 election, 2 erasures | 181,338 | 1 |
| 3 among 4, 3 plans, no election, 2 erasures | 189,371 | 2 |
| 3 among 4, 2 plans, 1 election, 1 erasure | 1,442,060 | 10 |
| 3 among 4, 1 plan, 2 elections, 1 erasure | 1,817,861 | 12 |
| any voters among 3, 2 plans, 1 election, 1 erasure | 2,792,125 | 12 |

The last four are in `--deep`. Two plans with two elections, among 3 proxies, were stopped at 27 million states.
Most broken rules are tried on groups of one to three voters, where a majority is replaced in three entries.

1. **A late snapshot revived erased voters.** Two of five voters are cut off, and the group moves on and lets two others
   go. Those are listed again, and a snapshot from before their removal reaches them. They now vote in the old
   configuration, and have forgotten that it ended. They are unsure, but with the two that were cut off they are four of
   five, and elect a second leader (`BREAK_FLOOR`, also with `UNSURE`). This was noticed while deciding what an empty
   replica may accept. The model confirmed it, and then so did a test of the real replicas.
2. Keeping the term is not enough, because the snapshot can be from the very leader that gave the answer
   (`BREAK_FLOOR_INDEX`). An erased replica must keep the answer's index, and refuse any snapshot from before it.
3. Asking the group is what saves the data. With leaders that still steer by stale plans, nothing committed is lost. The
   versions are needed so that the atlas knows whom the group may count on, and so when a proxy may leave.
4. Both the answer and the report must wait for one more entry after the last change. Otherwise only the leader knows that
   the joint configuration is over, and the next election needs voters that have gone (`BREAK_ANSWER_SETTLED`,
   `BREAK_REPORT_SETTLED`).
5. A rule could go. At first a question had a stamp, and hearing any leader voided it. Once the answer carried an index,
   a comparison was enough: erase only with no later term and no later entry. An answer is then a lasting fact, and
   repeats and restarts cannot matter.

Two variants misled at first. Erasing on the atlas's word failed, but through the late snapshot and not through its own
fault, which only reading the trace showed. And the comparison of terms seemed needless, since a voter that has caught up
has later entries too. It matters when a learner is promoted without having caught up (`HASTY`), which the code rules out
only by timing: the replica votes, is erased, and then acknowledges the leader that it helped to depose.
