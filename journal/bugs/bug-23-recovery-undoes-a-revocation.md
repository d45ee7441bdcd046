# Bug 23: `recover-atlas` brought a revoked token back

State: fixed

Found by: the review at 52a7f88

**How it showed.** Three voters of the atlas were cut off, confirmed a revocation, and were lost for good. After `recover-atlas` the token worked again.

**Cause.** A revocation waited only for the proxies that had reported in the last 3 s. In a cut those are the few on its side.

**Fix.** It also waits until most proxies have it on disk, by the roll of [bug 21](bug-21-revoked-token-recovers-the-atlas.md). So does all else that an operator does to take rights away: replacing or removing an issuer or an endpoint, `remove --force`, and finishing or cancelling a rotation.
No code can keep what only lost disks knew. A recovery that names half of the roll or more may lose a revocation, needs `--data`, and the manual says what to look through.

**Tests.** `TestARecoveryOfTheAtlasBringsNoRevokedTokenBack`, `TestAMinorityConfirmsNoLossOfRightsHoweverLongItIsCutOff`, and on real processes `TestARevocationThatWasAcknowledgedOutlivesARecoveryOfTheAtlas`.

**Cost.** While half of the roll is silent, these commands take effect but end as unknown. The answer names the silent proxies.

**What failed.** The first fix counted dead proxies for ever: [bug 125](bug-125-revocation-never-confirmed.md).
