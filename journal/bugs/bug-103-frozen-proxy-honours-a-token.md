# Bug 103: a proxy that was frozen with both its clocks honours a revoked token for a moment

State: fixed

Found by: a second look at the fix of bug 102

**How it showed.** In simulation, a machine was frozen while a token was revoked. After the thaw it took its old atlas for current, and so would have admitted that token.

**Cause.** The lease of [bug 150](bug-150-island-of-two-regions.md) ends by the proxy's clock, and this one stood still.

**The first fix.** Every freeze that the machine's own wall clock shows. [The skip](bug-160-ctx-now-after-a-freeze.md) is taken off the lease, also off one that a pong from before the freeze would give, and off that by which the atlas's leader vouches for others.
The shell holds the lease's end against both clocks, since a request may come before the core has had a round.

**What that left.** Both clocks stood still. No fix is possible while two promises hold: that a revocation is confirmed once most proxies have it, and that a request waits only for proxies nearby, its shelf's quorum.

1. Take a request, and the proxies that it must hear from, its own included. By the second promise these are few, and the rest have most proxies and, for most shelves, the atlas's quorum.
2. In one run nothing is frozen and nothing revoked. The request comes, and all messages from the rest are slow. By the second promise it is served.
3. In another run those few are frozen just before it comes, and the rest revoke its token. By the first promise that is confirmed, after however long a wait. Then the few thaw, the request comes, and messages from the rest are as slow as before.
4. The few have the same memory, disks, clocks and messages in both runs, so they serve it in the second too.

So every request would have to hear from somebody whom every revocation waits for. Either each request makes a round trip to the atlas's quorum or to most proxies, and no object is near its users any more.
Or a revocation waits for every proxy, or at least every shelf's quorum, and a leaked token cannot be revoked with certainty during an outage.

**An attempt that failed.** It aimed at less: a machine that is frozen alone. Each request waited until one of the two nearest proxies, asked after it came, held its own lease and showed no newer atlas. It was built in the core, and run in simulation on 5 regions of 3.
It stopped the token at a plain proxy that was frozen alone. It did not at two neighbours that were frozen together. Nor did it with one frozen machine, if that led the atlas and two others were cut off with it: the leader renewed their leases, and they vouched for it in turn.
And it put four more messages and 0.7 ms before every request, or 20 ms before a write of 22 ms where a region has one proxy. So it only narrowed the bug, and was dropped.

**The second fix** gives up the first of those two promises. We had taken "a leaked token cannot be revoked with certainty during an outage" for a reason against it. But it never could be, and the command merely said that it was.
Now every shelf logs a revocation before it is confirmed, and the command names those that have not. See [revocations in the log](../revocations-in-the-log.md). What is left is [a bound](../../docs/guarantees.md#a-freeze-through-a-revocation).

**Tests.** `TestAProxyThatWasAwayTakesNoRequestByItsOldAtlas`, whose case "frozen with both clocks" was the expected failure. It passes merely because pongs tell of revocations, so those of `test/story/frozen_revocation_test.go` withhold all pongs.
Also `TestAFrozenLeaderOfTheAtlasVouchesForNobody` and `TestTheLeaseOnTheAtlasEndsByTheWallClockToo`.

**Cost.** No confirmation while a shelf is stranded, and a round trip more for a replayed receipt and for any request that is no operation. Of the first fix: when a proxy's wall clock steps ahead by over a second, it may answer 503 for a few tenths of a second.
