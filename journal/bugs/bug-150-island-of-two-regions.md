# Bug 150: an island that spanned two regions kept its old atlas

State: fixed

Found by: a tester of the fix of bug 102

**How it showed.** Two proxies in different regions heard only each other while a token was revoked. They went on admitting it, and its writes committed when the cut ended.
They also called a new token unknown, and a rollback through one of them installed the wrong version.

**Cause.** Any message from another region counted as a sign that the atlas was current, however old its sender's was.

**Fix.** A proxy goes by its atlas for 2 s from a ping that the atlas's leader, or most of all proxies, answered with no newer one. It asks the leader twice a second, and everybody only while that is silent.
So shelves serve without a leader of the atlas. No other peer's word counts any more, also at a start.
A revocation that some proxy lacks is confirmed only once those 2 s have passed since most had it, because a proxy whose reports are lost may still have renewed its lease.
A proxy that is frozen with both its clocks does not see the lease end: that is [bug 103](bug-103-frozen-proxy-honours-a-token.md).

**Tests.** `TestAnIslandOfTwoRegionsActsOnNoOldAtlas` on real processes; `TestNoProxyGoesByAnAtlasFromBeforeAConfirmedRevocation`, `TestOnlyAnAnswerWithNoNewerAtlasRenewsTheLease` and `TestProxiesStayCaughtUpWhileTheAtlasLosesItsLeader`.

**Cost.** Availability: a proxy that reaches neither the atlas's leader nor most proxies answers 503, even for a shelf whose quorum it reaches. So does one whose pings take nearly 2 s.
While a proxy is down, a revocation takes 2.25 s longer. Each proxy sends two more pings a second, and without a leader one a second to every other. Not measured. A pong's flag now says that its sender leads the atlas.
