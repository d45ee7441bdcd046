# Bug 100: proxies that were away together vouched for each other's old atlas

State: fixed

Found by: a second look at the fix of bug 22

**How it showed.** Three proxies in two regions were down while a token was revoked. They returned on their own disks, heard each other first, and admitted a write by their old atlas.

**Cause.** A starting proxy believed any two peers, even ones that had not caught up themselves.

**Fix.** A pong says whether its sender has caught up and hears other regions. A proxy needs one such peer, or pongs from over half of all proxies, or to lead the atlas. A revocation is answered only once over half have it, so the two sets meet.
Since [bug 150](bug-150-island-of-two-regions.md), only the atlas's leader or most proxies vouch for an atlas, and for 2 s at a time.

**Tests.** `TestProxiesThatWereAwayTogetherDoNotVouchForEachOther` and `TestPeersThatHaveJustStartedTooAreEnoughOnlyIfTheyAreMost`.

**Cost.** After a power cut everywhere, requests are refused until most proxies are back, or the atlas has a leader. The pong has a new field.
