# Bug 1904: a region that lacks time leaves a backlog that lasts

State: fixed

Found by: [runs on hosts that withheld time](../stolen-time.md)

**How it shows.** In the cluster of [bug 1903](bug-1903-a-short-cut-collapses-full-proxies.md), one proxy is stopped for 70 ms of every 100, for 4 s. Ten seconds after that, the whole cluster answers 6 to 298 of 1,700 operations a second, on each of four seeds.

**Cause,** by the simulator's accounts of one seed. Its clients turn to the next region, and send copies of what is late. Reading and answering requests took 35% of the proxies' time before the fault, and 74% nine seconds after it, when there were 7,842 retries a second.
Rounds then last over half a second, so proxies lose their shelves, which makes more requests late. That is the limit of [bug 1012](bug-1012-overload-outlasts-its-cause.md): a crowd that comes faster than it can be refused. Cores that are 15 times slower exaggerate it, since no timeout grows with them.

**Fix.** [The gate](../the-gate.md) gives reading and refusing a fixed share.

**Test.** `TestNearlyFullProxiesRecoverFromARegionsLackOfTime`.
