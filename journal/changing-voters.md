# Changing voters: who may erase a replica

## The problem
The atlas planned each shelf's voters, the shelf's leader carried the plan out, and a proxy erased a replica when its atlas no longer listed
it. We had written that a confused atlas "cannot make an answer wrong". A reader showed otherwise. A proxy that missed one atlas became the
leader, and steered its shelf back to the voters of the plan before. Those had the newer atlas. After four seconds without a leader they erased
their replicas, while they were voters. One lost region later, an acknowledged write was gone.

101,000 seeds had missed it, because the simulator lost all of a proxy's messages or a random share, and never one kind for long. Neither model had
plans in it.

There were two faults, and each needs its own cure: the group went backwards, and a plan was taken for a fact.

## Going only forwards
- *Have a new leader fetch the newest atlas before it steers.* That puts the atlas on the way of every failover, and "newest" is stale on arrival.
- *Chosen: write the plan's version into each change of members.* A leader whose plan is older than its log's does not steer.

Our first version of that had a gap. Plan 2 swaps a voter, and is never begun. Plan 3 takes it back, so the leader has nothing to do, and the atlas
forgets the newcomer. A later leader with plan 2 then begins it. So a plan that changes nobody is logged too, and the atlas forgets former voters
only when the shelf reports that plan as committed.

## Erasing
- *The leader tells a replica when it removes it.* One message, which can be lost, and a replica that was down never hears it.
- *Never erase.* A proxy would collect stale replicas, each with a shelf's memory.
- *Chosen: a replica that the atlas does not list, and that hears no leader, asks.* The leader answers if a committed configuration lacks it.

We guessed that the danger was a late answer, and guarded it with a stamp on each question. [Spin](models.md) showed the stamp to be needless, and
found a real hole beside it: a replica that is erased and later listed again accepted any snapshot. A late one from before its removal made it a
voter of an old configuration that had forgotten its votes, and enough of those elect a second leader. So erasing now leaves one number on disk,
the commit index in the answer, and no earlier snapshot is accepted. Keeping only the term is not enough, since the late snapshot may be from the very
leader that answered.

Two erasures still come through the atlas. A retired shelf has committed that it is sealed and empty, and the atlas only passes that on. A
recovered shelf has no group left to ask, and its heir has committed what it took.

## What it costs
One more log entry when a plan is overtaken, and two messages for each replica that moves. A replica whose group has no leader stays.
