# Bug 1829: a follower does not get past many silent proxies

State: fixed

Found by: a test of the clients, on real processes

**How it showed.** The first nine of a follower's URLs were silent. After its first pages it never asked the tenth again, as in 4fe11fcb. It breaks CLIENT-N2.
Fewer slowed a restore, whose steps each waited 12 s for each of them. A small one behind three took 145 s. In 4fe11fcb it took 8 s, since a request for the status came first and had all three avoided.

**Cause.** A read of a feed, like an admin's command, sent no probes, and went on to the next proxy after a third of the time that it had left. The next read began with the first proxies again, since those are avoided for only 5 s.

**Fix.** In all three clients, such a request probes its proxy after 2 s without a sign of it, and all others after 3 s. After 4 s it goes to one that has answered. That restore takes 5 s.

| Option | Why it lost |
|---|---|
| Judge silence as for other requests | A proxy that has never been heard is not probed, so any command that takes 3 s would be copied. And nine would still outlast a timeout of 10 s |
| Avoid a silent proxy for minutes | The first search is as slow as before, and a follower is late to return to its own region |

**Tests.** `TestAFollowerGetsPastNineSilentProxies`, `TestSilentProxiesCostACommandOrARestoreFourSeconds`, and "a command gets past twenty silent proxies" in TypeScript and Python.
TypeScript's test of a command's ID no longer takes a probe for an attempt.

**Cost.** An idle consumer with several URLs sends one probe for each page. While no proxy answers, each is probed every 4 s.
A long restore or a follower still tries the silent ones again after 5 s, and loses 4 s each time.
