# Bug 45: a shelf that was full of follow-ups never worked them off

State: fixed

Found by: the review at 52a7f88

**How it showed.** On real processes, a shelf had 500,000 pending calls that each send two messages. Thirty seconds after their time none had run.

**Cause.** A call that runs was held to the clients' limit. Each would have added one follow-up, so each was refused. Short memory had the same deadlock, from 85% on.

**Fix.** The count limits only clients. And until memory is full, a call is not held up for the follow-ups that it makes, so it can use the room that clients are denied.
At full memory such a call waits, like every write that adds to it, until messages have left, other calls have run, or there is more room.

**Tests.** `TestAShelfThatIsFullOfFollowUpsWorksThemOff` (real processes, tag `quiet`), `TestACallOnAFullShelfCanRunThoughItMakesTwoOthers`, `TestOnlyAFullReplicaHoldsUpACallForTheFollowUpsThatItMakes`.

**Cost.** Calls that multiply are now bounded by their allowance and by memory, and no longer by the count. They can fill a shelf's memory. No format changed.

**What failed.** Headroom of 1,024 for each generation of calls. Parcels bring follow-ups without any check, so a retiring neighbour could put a shelf beyond all of it.
