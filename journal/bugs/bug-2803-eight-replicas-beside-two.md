# Bug 2803: one proxy refused writes while its neighbours were half empty

State: fixed

Found by: counting the replicas of nine real proxies, while tracing the audit's `three-deaths`

**How it showed.** In one region, a proxy had eight replicas and its two neighbours two each. In a story, the fullest was at 80% of its share and refused large writes, while the average was 57%.

**Cause.** The layout keeps most of the atlas's voters out of each shelf, so that one loss does not take both. In a small cluster that leaves few proxies to choose from, and it outranked the cost.

**Fix.** It yields when a proxy is about to refuse writes. All nine then have 57%.

**Cost.** In such a cluster, more of the losses that strand a shelf also take the atlas's quorum. If they are for good, `fletch recover-atlas` must come first.

**Test.** `TestNoProxyRefusesWritesWhileTheAtlasVotersBesideItHaveRoom`.
