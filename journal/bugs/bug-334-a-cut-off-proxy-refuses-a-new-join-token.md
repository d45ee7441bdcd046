# Bug 334: a proxy that was cut off refused a confirmed join token for good

State: fixed

Found by: the fixing of [bug 326](bug-326-no-join-token-after-a-large-region.md)

**How it showed.** One proxy of six was cut off while `fletch join-token` succeeded. A new proxy that asked this one was told "the token is unknown or has been revoked", and exited.

**Cause.** Since [bug 190](bug-190-most-proxies-vouch-for-an-old-atlas.md), the API calls a token unknown only by a complete atlas. The peer port judged a join token by any atlas.

**Fix.** Without a complete atlas, that refusal is not final. The joining proxy asks again, and asks its other addresses.

**Test.** `TestASeedWhoseAtlasMayBeOldRefusesNoNewTokenForGood`. On real processes, the new proxy joined once the cut had ended.

**Cost.** A proxy with a wrong token keeps trying, and logs why, until it meets a complete atlas.
