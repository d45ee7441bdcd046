# Bug 1566: a region that joined late charged its first buyer the old price

State: fixed

Found by: a test of allotments from outside

**How it showed.** A block was opened for a region that had no proxy yet. A `PUT` of the book raised the price from 100 to 9,000, and the region's first proxy started 7 s later. Its first buyer paid 100, 20 s after the `PUT`.

**Cause.** The watcher of prices told only the regions that had joined, and never sent a version twice. The late invitation brought the prices of the opening.

**Fix.** Since the fix of [bug 1563](bug-1563-a-reverted-block-has-no-watcher.md), the watcher has its own list of all regions that were invited. On real proxies, that buyer now pays 9,000.

**Test.** `TestARegionThatJoinsAfterAPutOfTheBookChargesTheNewPrice`.

**Cost.** None beyond that fix's.

**Not covered.** The new prices and the invitation are follow-ups that are retried apart. If the invitation gets through first, the old price holds until the other's next try.
