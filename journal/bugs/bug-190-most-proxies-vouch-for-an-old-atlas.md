# Bug 190: most proxies vouch for an atlas that lacks a confirmed change

State: fixed

Found by: a tester of the fixes of tokens

**How it showed.** Three regions of seven, with the atlas's quorum, were cut off, and confirmed a deploy and a new token. For as long as the cut lasted, the other four answered 401 to the token and showed the module's old version.
A rollback there went wrong, which is [bug 188](bug-188-rollback-from-an-old-listing.md).

**Cause.** The lease of [bug 150](bug-150-island-of-two-regions.md) is renewed on the word of most proxies. Only revocations waited for most proxies. Other changes waited for the atlas's quorum and the proxies that report.

**First fix.** A proxy calls a service token unknown only within 2 s of a ping that the atlas's leader, or most of its voters, answered with no newer atlas, or of its own recovery of the atlas. Otherwise it answers 503.
That covers a cut, since the leader waits longer than that for a silent proxy. By reading, it does not cover a proxy that gets answers while its reports are lost, nor voters that the atlas names but that do not vote yet.

**Tests.** `TestOnlyACompleteAtlasCallsATokenUnknown`, `TestOnlyTheLeaderOrMostVotersMakeAnAtlasComplete`, and on real processes `TestMostProxiesWithAnOldAtlasRefuseNoGoodTokenAndRollNothingBack`.

**Cost.** A wrong or revoked token gets 503 and not 401 while its proxy reaches no quorum of the atlas, so its client retries until its deadline.

**Second fix.** With [bug 195](bug-195-old-code-across-one-cut-link.md), a deploy and a new token wait as a revocation does. So the three regions confirm neither, and the test now demands that the four honour whatever is confirmed.
The end of a restore and a change of CORS were [bug 203](bug-203-restore-and-cors-confirmed-early.md).
