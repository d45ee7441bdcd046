# Modelling parcels and rejoining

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
