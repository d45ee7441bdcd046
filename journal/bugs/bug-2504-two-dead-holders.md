# Bug 2504: a stranded shelf stops a neighbour if both their holders have died

State: open

Found by: the fixing of [bug 1307](bug-1307-a-stranded-shelf-stops-a-neighbour.md)

**How it shows.** A shelf gives objects to a neighbour, which is then stranded. Both holders die or restart. The giver's objects are refused until the neighbour is back, though four of its voters run.

**Cause.** Only those two processes know which objects went by express.

> A: both die. B: just before, the giver sends an object, which is written at the neighbour and on the two other voters that die.
> All that run have the same logs and memories in both, so whatever serves that object in A is stale in B.

**Options.** That binds every design in which a parcel goes straight from holder to holder. Bug 1307 has the cost of committing each give first.

**Test.** `TestAShelfFailsOverThoughItsPartnerIsStrandedAndHasLostItsHolder` is expected to fail.
