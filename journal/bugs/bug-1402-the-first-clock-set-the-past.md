# Bug 1402: the first proxy's clock set the cluster's past for good

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** One clock was wrong, that of the first proxy at its first start. Nine hours fast, it left all changes in feeds dated nine hours ahead, and `revert` refused. A day slow, it kept feeds from dropping anything.

**Cause.** `Atlas.Past` was set while the atlas had one voter. It never goes back, and catches up slowly.

**Fix.** It follows the voters' clocks freely until there are shelves, which is after there are voters in three regions. A cluster that an earlier release has founded keeps its time: a restore into a new one mends that.

**Test.** `TestTheFirstProxysClockDoesNotSetTheClustersPast`.
