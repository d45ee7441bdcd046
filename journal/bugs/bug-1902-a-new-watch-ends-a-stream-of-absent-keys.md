# Bug 1902: in a browser, a new watch can cost a user five requests for each absent key of another

State: open

**For users.** In a browser, a new watch can cost a user five requests of her rate for each absent key that she watches already, so she may get 429. Create those keys first.

Found by: a comparison of the tests of [bug 1431](bug-1431-sharing-spends-a-users-rate.md) with the one that they had replaced

**How it shows.** A page watches 14 absent keys, and begins one more watch. That joins their stream, which ends and begins anew. The proxy takes 70 requests from her burst of 100.

**Cause.** The end of a stream pays for five seconds of its absent keys. Since bug 1431's fix she pays that once, and not for each new watch. But she pays it while she still watches, when an unshared stream would cost her nothing extra.

**What a fix needs.** Neither of these has been tried. A watch could avoid streams with absent keys while the browser has connections to spare. Or the proxy could give the payment back when she watches the key again.

**Test.** `TestANewWatchEndsNoStreamOfOtherAbsentKeys` is back as it was, and is expected to fail. It would notice only a fix in the client.
