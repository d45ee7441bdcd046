# Bug 1540: a restart kept the first proxy's wrong clock

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** The first proxy's clock was nine hours fast. It was restarted with a right one before the others joined. Its shelf dated changes nine hours ahead, and `revert` refused.

**Cause.** The [file `uptime`](bug-1235-a-stop-does-not-count-toward-keep.md) had taken the past of an atlas without shelves, which [may yet go back](bug-1402-the-first-clock-set-the-past.md). The restart counted that as a stop.

**Fix.** The file takes only the past of an atlas with shelves.

**Test.** `TestTheFirstProxysClockDoesNotOutlastItsRestart`.
