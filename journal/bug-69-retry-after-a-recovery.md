# Bug 69: after `fletch recover`, a retry ran again if the lost shelf's clocks were ahead

Known issue: If a shelf's clocks ran ahead, `fletch recover` then lost all writes of an operation, and no surviving voter remembers those clocks, a retry of that operation runs as if it were new instead of getting 410. No object is changed twice, but its follow-ups may run twice.

State: open

Found by: the review at 52a7f88

**How it showed.** While all clocks were two minutes ahead, a call added 1 to two counters. One counter moved to another shelf. The other had the receipt, and was lost with its shelf. After the clocks were repaired and the shelf recovered, a retry added 1 to the surviving counter again.

**Cause.** A recovery shut out the IDs up to a minute after its successor's time, and knew of no other clock.

**Fix, in part.** It now shuts out two more kinds of date.
- A shelf logs the date of any ID that runs further ahead of the atlas's known time than right clocks allow (`shelf.State.Ahead`). Those dates travel in every parcel, so they get wherever an object that the operation wrote does. The recovery collects them from the survivors and from all live shelves. So no object is ever changed twice, whoever has restarted.
- Survivors tell the lost shelf's time as they last heard it, which covers what ran after they were cut off.

**What is open.** An operation runs under clocks that are ahead, all its writes are lost with the shelf, and no survivor remembers those clocks: all have restarted or are gone, or the clocks jumped after the cut. Its retry then runs as if it were new. The objects show it once, but its client may have had another answer, and its follow-ups may have run already.
Nothing that is left can tell this from a history in which the ID never ran. To prevent it, a date would have to be saved outside the shelf's majority before it is used. The known time lags after every outage, so writes would then wait for the atlas or for all voters, just when those are missing. That is not built.

**Tests.** `test/operators/id_runs_twice.py`, and `TestAnIDDoesNotRunAgainAfterARecoveryThoughTheLostShelfsClocksWereAhead`, whose case "nothing has left, and the survivors restarted" is expected to fail.

**Cost.** After clocks that were ahead, recovered names answer 410 for as much longer, or else when those dates come. The script's recovery takes two minutes longer. With right clocks a parcel is a few bytes larger, and while the known time lags a shelf logs a small change every 5 s. Formats: the change `ahead`, and new fields in snapshots, parcels and inventories.
