# Bug 862: proxies that cannot catch up keep asking everybody

State: fixed

Found by: [a start of 480 proxies](../runs/first-runs-of-the-target.md) on machines of one core

**How it showed.** The atlas's leader lost its quorum four times in the first 40 s. The fleet then stayed busy with no client: the median machine moved 18,500 packets a second, against 3,700 in another start, and used 0.57 of its core.
The logs had 63,000 lines, and one proxy was still not ready after 150 s. It had lost links to 362 others.

**Cause.** A proxy that heard its answers late pinged everybody, and everybody dialed it because its neighbours could not reach it. Both made its answers later still. 53 proxies were caught that way, long after the atlas had a leader again.

**Fix.** What is repeated in vain slows down with the size of the fleet, and only nearby regions dial such a proxy. [Turning to everybody](../turning-to-everybody.md) has each place, and the figures.

**Tests.** `TestProxiesThatCannotCatchUpAskEverybodyLessAndLess`, `TestAFewSlowProxiesDoNotKeepTheFleetBusy`, `TestAProxyThatItsNeighboursCannotReachIsDialedOnlyFromNearby`.
