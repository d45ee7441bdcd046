# Bug 190: most proxies vouch for an atlas that lacks a confirmed change

Known issue: While a cut parts most proxies from the atlas's quorum, they list procedures and tokens as they were before it, and call newer modules and versions unknown. A proxy that hears the atlas's leader but whose reports are lost may also give a new token 401 for up to 2 s.

State: open

Found by: a tester of the fixes of tokens

**How it showed.** Three regions of seven, with the atlas's quorum, were cut off, and confirmed a deploy and a new token. For as long as the cut lasted, the other four answered 401 to the token and showed the module's old version.
A rollback there went wrong, which is [bug 188](bug-188-rollback-from-an-old-listing.md).

**Cause.** The lease of [bug 150](bug-150-island-of-two-regions.md) is renewed on the word of most proxies. Only revocations wait for most proxies. Other changes wait for the atlas's quorum and the proxies that report.

**Fix, in part.** A proxy calls a service token unknown only within 2 s of a ping that the atlas's leader, or most of its voters, answered with no newer atlas, or of its own recovery of the atlas. Otherwise it answers 503.
That covers a cut, since the leader waits longer than that for a silent proxy. By reading, it does not cover a proxy that gets answers while its reports are lost, nor voters that the atlas names but that do not vote yet.

**Tests.** `TestOnlyACompleteAtlasCallsATokenUnknown`, `TestOnlyTheLeaderOrMostVotersMakeAnAtlasComplete`, and on real processes `TestMostProxiesWithAnOldAtlasRefuseNoGoodTokenAndRollNothingBack`.
`TestMostProxiesWithAnOldAtlasShowNoOldModule` is expected to fail.

**Cost.** A wrong or revoked token gets 503 and not 401 while its proxy reaches no quorum of the atlas, so its client retries until its deadline.

**What is left to try.** The routes that only read the atlas could demand the same word, but an operator would lose them while the atlas has no quorum.
Or every such change could wait as a revocation does. That closes all of it, but no deploy or new token, not even one for a lost admin token, would be confirmed without most proxies. Neither has been built.
