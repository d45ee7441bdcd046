# Bug 102: a proxy that was paused or cut off went by its old atlas

State: fixed

Found by: testers of the promises and of the clients

**How it showed.** A token was revoked while a proxy was paused or cut off. Back again, the proxy carried out that token's writes until the new atlas came. During a cut it called new tokens unknown,
and showed old procedures, so that `fletch procedures rollback` installed the wrong version everywhere.

**Cause.** A proxy caught up only once, at its start. Routes that only read the atlas did not ask whether it was cut off.

**Fix.** After 1.5 s without a message from another region, a proxy [catches up](bug-22-restored-region-honours-a-token.md) again, by pings sent since. No change of tokens is answered without a proxy that has been silent for less.
Meanwhile the shell refuses [as at a start](bug-85-token-checked-before-catching-up.md). It has the deadline too, since after a pause it may run before the core.
Since [bug 150](bug-150-island-of-two-regions.md), only the atlas's leader or most proxies vouch for an atlas, and for 2 s at a time.

**Tests.** `TestAProxyThatWasAwayTakesNoRequestByItsOldAtlas` and `TestAProxyThatWasAwayBelievesOnlyNewPongs`. On real processes: `TestARollbackGoesBackOneVersionThoughTheFirstProxyIsCutOff`,
`TestATokenCanBeRevokedThoughTheFirstProxyIsCutOff`, `TestAGoodTokenWorksThoughTheFirstProxyIsCutOff`, and the audit's `pause-token` and `cut-token`.

**Cost.** A proxy refuses for a round trip or two more after such a pause or cut. Not measured.
