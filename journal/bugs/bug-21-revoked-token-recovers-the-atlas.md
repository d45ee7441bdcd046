# Bug 21: a revoked admin token could destroy the cluster

State: fixed

Found by: the review at 52a7f88

**How it showed.** Two regions of five were cut off while an admin's token was revoked. Its thief ran `recover-atlas` there, and named all others as stopped. When the cut ended, six of ten proxies took themselves for removed and exited. `confirm-disk` took such a token too.

**Cause.** The atlas's leader checks the token of every other command again. These two work without a leader, so only the proxy's own atlas judged the token.

**Fix.** Both ask all proxies for their atlases. The token must be in the newest, and most proxies must have answered. A revocation is confirmed only once most have it ([bug 23](bug-23-recovery-undoes-a-revocation.md)), so one of them knows.
With fewer, both commands take `--data`, the folder of the running proxy, in place of a token.
"Most" goes by the atlas's roll, which changes as Raft's voters do: the former roll counts too until most of it know the next. So no joins, deaths or removals during a cut give each side a majority. The exception is a side that has been removed whole, and nobody listens to that.

**Tests.** `TestARevokedAdminTokenRecoversNoAtlasThroughProxiesThatWereCutOff`, `TestARevokedAdminTokenConfirmsNoDiskThroughProxiesThatWereCutOff` and `TestAnAtlasThatHasLostMostProxiesIsRecoveredOnlyOnAProxysMachine` use real processes.
Also `TestATokenThatTheNewestAtlasLacksRecoversNothing`, `TestATokenIsCheckedByTheNewestAtlasOfMostProxies` and `TestNoChangeOfProxiesDuringACutMakesASecondMajority`.

**Cost.** With half of the proxies silent, an operator needs a proxy's machine. `confirm-disk` takes a round trip to the others. The atlas has a new field, and one more version for each change of the roll.

**What failed.** Checking the token alone: those who are cut off have never heard of the revocation. Counting over the proxies that the atlas lists: five joins on one side of a cut make two majorities.
