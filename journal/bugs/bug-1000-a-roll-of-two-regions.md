# Bug 1000: a cluster of three regions stops for good, with two of them up

State: fixed

Found by: a fresh seed, 510663253725 of c2f9748c. It was one of 3,900

**How it showed.** Seoul was cut off for 15 s, Tokyo was lost, and Seoul came back. Every shelf had a quorum, yet nothing was served again. The status advised `fletch salvage`.

**Cause.** Seoul's proxies had left the roll as absent. In a roll of two regions each has half of the votes, so Osaka alone could not put Seoul back.

**Fix.** A roll that would shrink to two regions keeps one absent proxy of a third. Any roll is safe, so no rule about quorums changes.
The two that are there need as many answers as before, since the extra vote only breaks their tie. Test: `TestTwoRegionsGoOnThoughOneWasAwayWhenTheThirdWasLost`.

**Options that lost.**
- *Let half of the former roll end it.* That is safe against cuts. But `SureWitnesses` lets a sure half speak for a roll, which needs more than half to have had the news.
- *Keep the whole absent region.* With two proxies in each region, one restart would then stop the other two regions.

**Cost.** We lost a region, and then restarted from one to all of the others, with two and with three in a region. The same objects were refused as before, and the same commands advised.
But while the region is away, no longer all of the roll answer. So once half of the rest have restarted, no token is taken, and `fletch confirm-disk` needs `--data`, as the advice says.

**The bound.** If that one proxy does not return, or has been removed, the cluster has lost half of its roll at once, and stops.
