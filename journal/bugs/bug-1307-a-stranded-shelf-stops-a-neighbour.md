# Bug 1307: a stranded shelf stops a neighbour that has its quorum

State: fixed

Found by: the audit's `three-deaths`

**How it shows.** A shelf gives objects to a neighbour, which is then stranded. If the giver's holder dies within two minutes of that gift, and before it has heard of the outage and ended the partnership, its own objects are refused, though four of its voters run. [Bug 43](bug-43-a-stranded-shelf-stops-others.md) left this.

**Cause.** A new holder serves only once it has heard from those partners.

**Options.** With express parcels as they are, the wait cannot be dropped:

> A: the holder dies, and its partner falls silent. B: just before, it sends the partner an object, which is written there.
> The giver's other voters have the same logs in both, so whatever serves that object in A is stale in B.

That is no bound, since another design need not send parcels that only the dead know of. It could commit each give first, which adds a commit to a regional checkout, or [tell a neighbour first](../closed-ports.md#what-we-did-not-build), which adds a hop.

**What was tried.** With no express parcels, so that each give commits first, this bug's test passes. But two of the lab's timed tests then fail.
In `TestAFullProxySellsFirstAndRefusesBrowsing` checkouts took 894 ms, where 605 are allowed, and all three cases of `TestASaleWithAllotmentsIsLocalUntilItSellsOut` failed. So that is not taken. Telling a neighbour first was not tried.

**Fix.** The partner's last holder [testifies](../testimony.md) to what it has taken, which takes no quorum. That needs cluster version 4.

**Tests.** `TestAShelfFailsOverThoughItsPartnerIsStranded`, and those in `testimony_test.go`.

**What is left.** If that holder has died too, the two runs above still look the same: [bug 2504](bug-2504-two-dead-holders.md).
