# Bug 1563: a reverted block no longer watches its prices

State: open

Found by: a test of the fix of [bug 1510](bug-1510-a-watcher-misses-changes-of-prices.md) from outside

**How it shows.** A mistaken `PUT` drops a block's loans, and is reverted after 7 s. A `PUT` of the book then raises the price from 90 to 9,000. Twenty seconds later, the first buyer of each region pays 90.

**Cause.** `watch_prices` ends when it finds a block that does not lend. A revert brings the loans back, and only `open_block` starts a watcher.

**Options.** None was tried. The watcher could go on until its block has been closed, but would then outlive one that is deleted.

**Test.** `TestARevertedBlockGoesOnWatchingItsPrices` is expected to fail.
