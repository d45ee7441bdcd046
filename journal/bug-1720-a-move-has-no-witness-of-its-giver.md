# Bug 1720: a move to a voter leaves no witness outside its giver

State: open

Found by: a tester of the fix of [bug 1680](bug-1680-a-read-at-a-voter-has-no-witness.md)

**How it shows.** On six real proxies under `pull`, in 3 of 3 runs, one of them at ff1e3cd8. A shelf's five voters were copied. A write at one of them pulled an object away, and was confirmed.
The five were killed at once and restored, while the sixth ran on. The shelf served the old value. In two runs the status had no outage, and in the one that looked, the taker served the new value meanwhile.
With the write at the holder, the shelf stops with `old_disks`.

**Cause.** The write's [second witness](bug-1460-a-voter-is-its-own-witness.md) saves the mark of the taking shelf only. The giver's mark comes with the parcel, to a proxy that may be its own voter. Until gossip spreads it, nobody else has it.
By a reading of the code, the same holds for the news that a parcel was taken, and for moves under `adaptive`.

**Attempts.** Each makes the test pass. But each makes checkouts at full proxies slower than the 605 ms that `TestAFullProxySellsFirstAndRefusesBrowsing` allows.

| The receiver asks for a witness of the mark, and | Checkouts | Other tests that fail |
|---|---|---|
| holds the parcel until it has one | 662 ms | four short stories, and the sale with allotments |
| commits meanwhile, but holds its shelf's answers, states and parcels | 774 ms | at least `TestNothingShowsWhetherAPowerCutThatErasedARegionLostAWrite`, where a report now happens to leave before the power cut |

The second also misses answers that a courier or a new leader sends.

**Test.** `TestAnObjectThatAVoterPullsLeavesAWitnessOutsideItsGiver` is expected to fail.
