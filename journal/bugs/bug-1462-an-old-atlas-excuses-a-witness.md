# Bug 1462: restored proxies give up on a witness that was down when they were copied

State: fixed

Found by: a reading of [the bound on old disks](../the-bounds.md)

**How it showed.** In the simulator. All proxies but a dead one were copied. That one came back, confirmed a write, and was cut off. The others were restored, and resumed without it.

**Cause.** An inquiry excuses a proxy that the atlas calls silent. But that atlas was an old copy too.

**Fix.** A proxy excuses nobody for silence until it has heard a leader of the atlas since its start. So after a restart of all, the atlas's own election waits for every member.

The restored proxies see just what they would after a power cut with that proxy still dead. So one of those two runs must wait, or the other lose its write.

**Tests.** `TestRestoredProxiesWaitForOneThatWasDownWhenTheyWereCopied`, and `TestTheStatusLeadsOutOfAPowerCutWithoutAProxyThatDiedLongBefore` for the way out.

**Cost.** After a power cut everywhere, the cluster also waits for a proxy that died long before and was never removed, or for a whole region of those. Before, that healed by itself if their replicas had been rebuilt. `fletch status` names it, and prints the commands that end the wait.
