# Bug 79: dead proxies of other regions made healthy ones "unfit to lead"

State: fixed

Found by: the review at 52a7f88

**How it showed.** With five of seven proxies dead in both other regions, six of Osaka's seven reported `slow_links` and gave up their shelves.

**Cause.** A proxy probed all others in turn, also those that the atlas knew to be silent. A run of those lasted longer than the 1.3 s that it allows.

**Fix.** It probes only proxies that are not down or absent.

**Tests.** `TestDeadProxiesOfOtherRegionsMakeNobodyUnfit`.

**Cost.** None.
