# Bug 1828: a follower stays at a silent region

State: fixed

Found by: a test of the clients, on real processes

**How it showed.** A follower had nine URLs, and the first three proxies were paused. It copied nothing in 75 s. That of 4fe11fcb went on after 4 s. It came with the fix of [bug 1049](bug-1049-follower-on-a-narrow-link.md), and concerned all who read feeds with the Go client.

**Cause.** A read whose page may keep arriving has a deadline of an hour, and its attempts were planned by that. So silent ones never gave up their three places. The last of them was not avoided afterwards either, since the read ended by a cancellation.

**Fix.** Attempts are planned by the client's timeout again, and an attempt that such an end cuts short counts as silent.

**Tests.** `TestAReaderOfAFeedGetsPastSilentProxies`, and `TestAReaderOfAFeedGetsPastProxiesThatAnswerOnlyProbes`, which no probe can make pass.

**Cost.** None. [Bug 1829](bug-1829-a-follower-behind-many-silent-proxies.md) is what 4fe11fcb had too.
