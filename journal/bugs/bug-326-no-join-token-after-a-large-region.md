# Bug 326: no join token after the loss of a region with half of the proxies

State: fixed

Found by: a tester of the operator's tools

**How it showed.** Four proxies of eight died with their region. Every shelf served, but `fletch join-token` always ended as unknown. So step 3 of [the manual](../../docs/lost-region.md) needed step 4 first, which cannot be undone.

**Cause.** Since [bug 195](bug-195-old-code-across-one-cut-link.md) every new token waits for most of the roll, and the roll drops nobody while half of it is silent.

**Fix.** While half of the roll is silent, a join token waits only for the atlas's voters and for all proxies that report, as the joins themselves wait for no others. At any other time it waits as before, and its revocation always does.
A side that is cut off gains nothing by that: it could admit proxies with an earlier token, and [those make no second majority](bug-21-revoked-token-recovers-the-atlas.md).

**Tests.** `TestARegionThatHadHalfOfTheProxiesCanBeReplaced`, and `TestAJoinTokenOutwaitsALeaseWhileMostProxiesAnswer` for what must not change.
On real processes, the cluster then bore two restarts of the atlas's leader and the loss of another region, with no proxy removed.

**Cost.** A join token that was made in that state may be lost in a recovery of the atlas. A join with it is then refused.

**What was left.** `fletch token recover` still ends as unknown in that state, as all other new tokens do, since a silent proxy might answer them with 401. The manual now says so.
