# Bug 2500: a graceful leave fills a survivor, which then refuses checkouts

State: fixed

Found by: a stress test on real processes

**How it showed.** Nine proxies served every checkout, with the fullest at 73 to 78% of its share. After `fletch leave --retire`, a survivor had 90 to 100% in 6 clusters of 12, and refused new orders for good.

**Cause.** A proxy could become half as full again as a shelf's emptiest voter. That rule was for repairs, which cannot wait, but leaves went by it too.

**Fix.** A planned step takes no proxy to where it refuses any write. See [room](../room.md).

**Test.** `TestLeavesThatDoNotFitWaitAndHaveNoWriteRefused`.

**Cost.** In a cluster that is two thirds full, a leave waits until proxies are added.
