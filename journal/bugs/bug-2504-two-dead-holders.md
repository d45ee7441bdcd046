# Bug 2504: a stranded shelf stops a neighbour if both their holders have died

State: open

**For users.** If a shelf is stranded and its holder has died, it stops a neighbour that gave it objects in the last two minutes and whose holder has died too. Bring the stranded one back, or recover it.

Found by: the fixing of [bug 1307](bug-1307-a-stranded-shelf-stops-a-neighbour.md)

**How it shows.** A shelf gives objects to a neighbour, which is then stranded. Both holders die or restart. The giver's objects are refused until the neighbour is back, though four of its voters run.

**Cause.** Only those two processes know which objects went by express.

> A: both die. B: just before, the giver sends an object, which is written at the neighbour and on the two other voters that die.
> All that run have the same logs and memories in both, so whatever serves that object in A is stale in B.

`TestNothingShowsWhatTwoDeadHoldersHavePassedBetweenThem` plays both.

**Options.** That binds every design in which the neighbour may confirm a write before the give has committed. Bug 1307 has the cost of committing each give first.
Both commits could run side by side, with the answer waiting for both. That would cost about a hop within the region, but the neighbour would have to undo a committed take, and all that has run on it. It is not built.

**Test.** `TestAShelfFailsOverThoughItsPartnerIsStrandedAndHasLostItsHolder` is expected to fail.
