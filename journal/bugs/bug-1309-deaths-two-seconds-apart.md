# Bug 1309: deaths that are two seconds apart stop a shelf

State: fixed

Found by: the lab's `crash-waves`

**How it shows.** Two voters of a shelf die, of which one leads the atlas. A third dies 2 s later, and the shelf stops. With a gap of 6 s it serves.

**Cause.** No voter is replaced until the atlas has a new leader, which waits out the old one's lease, and then for most proxies' reports.

**Options.** [Three tries to be quicker](../closed-ports.md#three-tries-to-be-quicker-all-taken-out) were taken out.

**Fix.** [Four waits](../deaths-close-together.md) are gone. One of the two is replaced after 1.55 to 1.7 s, or after 1.2 s if neither led the atlas.

**Tests.** `TestAShelfOutlivesDeathsThatAreTwoSecondsApart`, `TestAShelfOutlivesThreeDeathsThatAreASecondApart`.

**Cost.** Five reports a second in place of one, for a second after a death. Three deaths within less than those times still stop a shelf, as three at once do.
