# Bug 195: a proxy ran old code after a confirmed deploy, across one cut link

State: fixed

Found by: a tester of the fixes of catching up

**How it showed.** The link between the atlas's leader and one proxy was cut. For a moment after a deploy was confirmed, calls at that proxy ran and committed the earlier code. A new token got 401 there.

**Cause.** A deploy stopped waiting for a proxy whose reports were lost, as if its [lease](bug-150-island-of-two-regions.md) had ended. But it had renewed that by most proxies. Only revocations allowed for this.

**Fix.** A deploy, rollback or removal and a new token wait as a revocation does: until most proxies have them, and the lease of any other has ended. That also mends [bug 164](bug-164-recovery-loses-a-deploy.md).

**Test.** `TestAProxyWhoseReportsAreLostDoesNotGoByAnAtlasFromBeforeAConfirmedChange`.

**Cost.** While a proxy is silent and has not been removed, these commands take 2.25 s longer. While half of the proxies are silent, they take effect but end as unknown.
