# Bug 1309: deaths that are two seconds apart stop a shelf

State: open

Found by: the lab's `crash-waves`

**How it shows.** Two voters of a shelf die, of which one leads the atlas. A third dies 2 s later, and the shelf stops. With a gap of 6 s it serves.

**Cause.** No voter is replaced until the atlas has a new leader, which waits out the old one's lease, and then for most proxies' reports.

**Options.** [Three tries to be quicker](../closed-ports.md#three-tries-to-be-quicker-all-taken-out) were taken out.

**Test.** `TestAShelfOutlivesDeathsThatAreTwoSecondsApart` is expected to fail.
