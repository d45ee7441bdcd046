# Bug 1720: a move to a voter leaves no witness outside its giver

State: fixed

Found by: a tester of the fix of [bug 1680](bug-1680-a-read-at-a-voter-has-no-witness.md)

**How it showed.** On six real proxies under `pull`, in 3 of 3 runs, one of them at ff1e3cd8. A shelf's five voters were copied. A write at one of them pulled an object away, and was confirmed.
The five were killed at once and restored, while the sixth ran on. The shelf served the old value. In two runs the status had no outage, and in the one that looked, the taker served the new value meanwhile.
With the write at the holder, the shelf stops with `old_disks`.

**Cause.** The write's [second witness](bug-1460-a-voter-is-its-own-witness.md) saves the mark of the taking shelf only. The giver's mark comes with the parcel, to a proxy that may be its own voter. Until gossip spreads it, nobody else has it.
By a reading of the code, the same held for the news that a parcel was taken, that an express give had committed, and that a directory had changed.

**Fix.** From cluster version 3, the sender holds each of those until its commit has a witness. A courier does too. No message has changed.
- What follows a parcel waits behind it. A request that overtook it would search for its objects, and a flush would open the bulk window too soon: writes then waited 550 ms on narrow links.
- An express parcel waits only for the last entry that touched its objects, or made the partnership. To lose later entries is as if they had never committed, and the fence already allows for that.
  It tells only of gives whose commits have a witness, since its taker then forgets them.

**Options.** These are checkouts at full proxies, in ms, on the timed simulator. `TestAFullProxySellsFirstAndRefusesBrowsing` allows a median of 605. The ranges are for eight rates, from 12,000 to 12,007 a second.

| | Median | Range | p99 |
|---|---|---|---|
| No fix | 536 | 536 to 568 | 1116 to 1278 |
| The receiver holds every parcel | 662 | 624 to 662 | 1396 to 1478 |
| The receiver commits meanwhile, and holds its shelf's news. That misses couriers and new leaders | 774 | | |
| The receiver holds a parcel for what it rests on, which takes a new field | 589 | 550 to 620 | 1289 to 1580 |
| The sender does, and shares its requests with those for its own clients. This was kept | 566 | 559 to 598 | 1304 to 1649 |

**Since then.** From version 4 [the taker's log is the witness](../logged-marks.md), and parcels wait for nothing. At version 3 they wait for the giver's whole mark, and the two refinements above are gone.

**Tests.** `TestAnObjectThatAVoterPullsLeavesAWitnessOutsideItsGiver`, `TestAParcelWaitsForNoWitnessAndItsGiverStillStops` and `TestNoPartOfAMoveReachesAVoterBeforeItHasAWitnessOrALogThatIsOne`.

**Cost.** A move to a proxy that votes in the giver waits for a round trip to the witness and a sync there, unless it goes by express and its objects have been at rest. The last row has the cost under overload.
That test also wants the p99 below half that of reads, which is about 1320 or 1800 ms. Three of the eight rates now miss that, where none did. Its own does not.
After unrelated changes the same test gave 599 ms, and the eight rates 575 to 599. To leave out the waits for takes, or the requests for express gives, gained nothing beyond that noise.

It also makes [bug 1640](bug-1640-a-retirement-floods-narrow-links.md) worse. Two large parcels that a window lets go are now released together, and fill a link of 2 Mbit/s for twice as long.
Over 30 s of that bug's story, a write ends as unknown with nine seeds of ten, where it did with three.
