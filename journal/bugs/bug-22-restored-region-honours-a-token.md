# Bug 22: a region that returned with old disks honoured a revoked token

State: fixed

Found by: the review at 52a7f88

**How it showed.** Three proxies of a region came back from copies that were older than a revocation. For a round trip or two, they carried out that token's writes.

**Cause.** Any two peers could vouch for a starting proxy's atlas, and its neighbours answered first.

**Fix.** One of the two must be in another region. And since peers may have been away together ([bug 100](bug-100-proxies-that-were-away-together.md)), one must have caught up itself, or most of all proxies must answer, or the proxy must lead the atlas.
It also takes the fix of [bug 85](bug-85-token-checked-before-catching-up.md). Most of all proxies, restored together, can still vouch for each other: that is [bug 3](bug-03-outdated-voters.md).
Since [bug 150](bug-150-island-of-two-regions.md), only the atlas's leader or most proxies vouch for an atlas, and for 2 s at a time.

**Tests.** `TestARealRegionThatReturnsHonoursNoRevokedToken` on real processes, `TestARestoredRegionTakesNoRequestByItsOldAtlas` and `TestPeersThatHaveJustStartedTooAreEnoughOnlyIfTheyAreMost`.

**Cost.** A start takes one round trip to another region more. Not measured.
