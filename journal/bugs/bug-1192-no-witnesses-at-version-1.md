# Bug 1192: at cluster version 1, restored voters lose a write though witnesses run

State: fixed

Found by: a test of the core from outside

**How it shows.** Five real proxies were upgraded from the first release, without `fletch raise-version`. The three voters of a shelf went back to copies. The proxy that had confirmed a write then served the value before it.

**Cause.** Marks are part of version 2, as are the guards against freezes and a second cluster. The first release cannot read them, and the way back to it stays open until the version is raised.

At version 2 the same holds for the fixes of bugs 1193, 1316 and 1460, which need messages and fields of version 3.

**An attempt that failed.** At version 1 we let most unsure voters count only after `confirm-disk`. The test then passed. But a simulated power cut of 15 sound proxies left every shelf refused a minute later.
An upgrade that stops all proxies at once looks the same. That breaks the promise that a cluster serves again once every proxy is back, so we took it out.

**A second attempt: marks among later builds.** In the simulator, marks were sent, stored and asked for at version 1, as if every proxy were known to be of a later build.
The 34 stories of restarts, restores and power cuts were played at version 1, with and without that.

| | |
|---|---|
| Mended | This bug's story, and three others in which a shelf's voters are restored |
| Still failing | Those in which the atlas's voters are restored, or the witness joined after the copies |
| Broken | `TestRestartedVotersWaitForNoProxyThatWasSilentBefore`: sound voters that restart together wait for any dead proxy, until an operator steps in |

The last two rows need fields of the atlas (`Entry`, `Sponsor`, `SilentIn`), which the first release must be able to read from every log and disk.
A sender also cannot tell its receiver's build, as we had supposed. Relays pass frames on unread, so it has no hello from most receivers, and any may have gone back to the first release.
That one refuses a frame with an unknown message, and a store with an unknown key. So this was not kept.

**A third attempt: an inquiry that gives up after 2 s,** with marks as in the second. That needs no field of the atlas. In the simulator it mended this bug's story and six others, and broke the third row no longer.
But a witness that was away for longer was passed over, and a confirmed write was lost as before (`TestRestoredVotersWaitForASilentProxyThatMayKnowBetter`).
And it ran only with the simulator's check of formats off, which otherwise stops it at the first pong with marks. So it still needs the links and the file below, and was not kept.

**Fix.** [A proxy knows that its files are copies](../a-copy-knows.md), which takes no witness and no new format. Until the version is raised, a folder on a new mount counts as one too, since it may be a snapshot.
That is the first attempt with a better input: a restart of the processes, and an upgrade that stops them all, still need nobody. Only a reboot of most voters takes `confirm-disk`.

**Test.** `TestAShelfWhoseDisksAllWentBackStopsAtVersion1`, and `TestAPowerCutBeforeTheVersionIsRaisedTakesConfirmedDisks`.
