# Bug 1666: a recovery from an old disk brings an erased value back

State: open

Found by: a review of the code

**How it shows.** An erasure has ended. A proxy starts on an older copy of its disk, and a recovery takes that for a lost shelf's best survivor. The key has its value again, and the report lists it as revived.

**Cause.** A recovery knows only the erasures that are in the atlas.

**Why it is open.** The planner could go by its proxy's ledger, but would then drop a live value if an erasure had named too high a version. Only the survivor knows that its disk has missed the erasure.
It would have to withhold its inventory until it has the others' ledgers, and mark such objects in it. That has not been built.

**Test.** `TestARecoveryRevivesNoValueWhoseErasureHasEnded` is expected to fail.
