# Bug 1171: a recovered shelf's thawed majority answered, if all its clocks had been ahead

State: fixed, to a bound

Found by: a review of what earlier fixes had left

**How it showed.** In a story, all clocks were ten minutes ahead when a shelf's majority was frozen. After the recovery it thawed, and served a request with a true date. [The guarantees had assumed this away](../dated-requests.md).

**Cause.** The permit's end was dated by the fast clocks, so every true date seemed to be before it. A date far behind the proxy's time was raised to that time, though it shows that one of the two is wrong.

**Fix.** A date that is over 2 s behind its proxy's time counts as none. A permit that ends further ahead than a permit lasts covers nothing. Either way the answer waits for a proof, which rests on no clock.

**The bound.** The date can still agree with the old shelf's time: if the client was frozen too, or the shelf's clocks were ahead by the length of the freeze, to within 10 s. No system that waits only for a quorum can do better:

> A: clocks are right, nothing is frozen, and three voters' peers are slow. B: the three were ahead by a minute, and frozen for a minute through a recovery.
> Their clocks show the same, and the same request arrives. They must serve it in A, so they serve it in B.

**Tests.** `TestAThawedMajorityDoesNotServeThoughAllClocksWereAhead`, `TestAPermitThatWasDatedByFastClocksCoversNothing`.

**Cost.** A request that took over 2 s to reach its proxy's core waits for a proof, beside its own work.
