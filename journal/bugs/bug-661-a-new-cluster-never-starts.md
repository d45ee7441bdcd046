# Bug 661: a power cut in a cluster's first seconds could keep it from starting

State: fixed

Found by: seed 6420 at aa3840ad

**How it showed.** All proxies restarted before the atlas was first replicated, and another than the first was elected. Every proxy then said "the cluster is still starting", for good.

**Cause.** Until that version, a proxy believes no news of the atlas's leader, since the first proxy's disk may be an old copy. So those that did not vote kept reporting to the first.
That was harmless until the leader came to need most of the roll.

**Fix.** If the cluster has not started after twenty reports, they go to every voter. An ordinary start has no further messages.

**What failed.** Reporting to whoever is said to lead. Nobody says so, since no proxy keeps such news.

**Test.** `TestWhileTheClusterStartsAProxyReportsToEveryVoter`.
