# Bug 103: a proxy that was frozen with both its clocks honours a revoked token for a moment

Known issue: If a machine is frozen together with its wall clock too (as a paused virtual machine may be), and a token is revoked meanwhile, its proxy accepts that token after the thaw until the new atlas reaches it or its wall clock is put right: usually within a second, and at most for two. If it led the atlas, so may a proxy that is cut off with it.

State: open

Found by: a second look at the fix of bug 102

**How it showed.** In simulation, a machine was frozen while a token was revoked. After the thaw it took its old atlas for current, and so would have admitted that token.

**Cause.** The lease of [bug 150](bug-150-island-of-two-regions.md) ends by the proxy's clock, and this one stood still.

**What is fixed.** Every freeze that the machine's own wall clock shows. [The skip](bug-160-ctx-now-after-a-freeze.md) is taken off the lease, also off one that a pong from before the freeze would give, and off that by which the atlas's leader vouches for others.
The shell holds the lease's end against both clocks, since a request may come before the core has had a round.

**What is open.** Both clocks stood still. A request that comes just after the thaw finds the proxy exactly as one just before the freeze would have, and that one must be served.
So only a message that is sent after the request came can tell them apart, and it must reach a proxy that is sure to know of the revocation: the atlas's quorum, or most proxies.
That is a round trip across regions for every request, and no shelf would serve without it. The other way is to confirm no revocation while any proxy is silent, and then a leaked token could not be revoked during an outage.

An operation could instead carry the version of the atlas that admitted it, for its holder to check. That was weighed, and not built, since it only narrows the bug.
The holder may be the frozen proxy itself, or know no better: a revocation does not wait for a shelf's quorum. Watches and the routes that read the atlas reach no holder.
It would change the format of every request, and a holder that turns one away cannot know that no copy of it has run.

**Tests.** `TestAProxyThatWasAwayTakesNoRequestByItsOldAtlas`, whose case "frozen with both clocks" is expected to fail; `TestAFrozenLeaderOfTheAtlasVouchesForNobody` and `TestTheLeaseOnTheAtlasEndsByTheWallClockToo`.

**Cost.** When a proxy's wall clock steps ahead by over a second, it may answer 503 until it has caught up, which takes a few tenths of a second. Each request reads the wall clock once more. No format changed.
