# Bug 1824: a follower's snapshot expires for ever over a slow link

State: fixed

Found by: a test of the followers, on real processes

**How it showed.** Over 400 kbit/s, `fletch feed follow --from snapshot` began a snapshot of 9 MB again and again, and none became whole. Each halted the cluster's commits for a moment.

**Cause.** Only a request for a page renews a snapshot, and a page of 4 MiB took longer than that lasts. Since [bug 1049](bug-1049-follower-on-a-narrow-link.md) such a page arrives, but too late.

**Fix.** From its second expiry on, a follower asks for smaller pages: 1 MiB, and then a quarter each time, down to 64 KiB. One expiry changes nothing, since any outage can cause it.

**Test.** `TestASnapshotThatKeepsExpiringIsReadInSmallerPages`.

**Cost.** Two snapshots are wasted first. A follower keeps the smaller pages until it is restarted, and so catches up more slowly, also if two outages were the cause.
A consumer of your own must set `max_bytes` itself, which the Python client cannot.
