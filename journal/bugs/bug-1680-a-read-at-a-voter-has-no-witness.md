# Bug 1680: a read at a voter shows a write that has no witness

State: fixed

Found by: a reading of [the bound on old disks](bug-1461-no-witness-is-left.md)

**How it showed.** On six real proxies, of which the one that is no voter was paused for 0.2 s. A write commits, and its answer waits for [a second witness](bug-1460-a-voter-is-its-own-witness.md). Meanwhile a client reads the new value at a voter.
The voters are restored from copies, and serve the old value without an error.

**Cause.** Only the success of a write waited for that witness. A read, a rejection, a listing, a watch and a message to an endpoint can all show the same commit.

**Fix.** From cluster version 3 they all wait (`witness/waits.go`).

A proxy also asked only the 16 nearest witnesses, which in a large region are all its neighbours. If those were out of reach it went without, though hundreds of others ran. It now takes four of each region first.

**Tests.** `TestAReadAtAVoterHasAWitnessOutsideItsShelf`, `TestNothingElseShowsACommitBeforeItHasAWitness` (which has rejections too), `TestAVoterAmongManySilentNeighboursFindsAWitnessElsewhere`.

**Cost.** A read or a watch's state at a voter waits for a round trip to the witness and a sync there, if the shelf has committed anything since that proxy last asked. So do a listing and a new message.
The witness is a neighbour if a region has three proxies, and otherwise often in the next region. `lab/timed` keeps its limits.
