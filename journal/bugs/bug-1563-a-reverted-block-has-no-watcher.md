# Bug 1563: a reverted block no longer watches its prices

State: fixed

Found by: a test of the fix of [bug 1510](bug-1510-a-watcher-misses-changes-of-prices.md) from outside

**How it shows.** A mistaken `PUT` drops a block's loans, and is reverted after 7 s. A `PUT` of the book then raises the price from 90 to 9,000. Twenty seconds later, the first buyer of each region pays 90.

**Cause.** `watch_prices` ends when it finds a block that does not lend. A revert brings the loans back, and only `open_block` starts a watcher.

The same followed if the block was deleted, or was put with another `opening` or fewer `regions`. And a revert of `close_block` reopened allotments whose watcher had rightly ended.

**Fix.** It is the allotments that charge, so they decide when a watcher ends. One that finds its block not lending asks each of them in turn, and goes on if any is open by its opening. It keeps its own list of regions.
An allotment also counts its writes. If that count is not its version, something else has put it there, so it sends buyers to the block until `open_block` is called again.

A watcher that never ends would outlive every sale. One for each allotment would name it together with the book, and so move one of them. Asking all regions at once would divide the watcher's allowance.

**Tests.** The last three in `allot_test.star`, which `TestTheProcedures` runs.

**Cost.** A follow-up that only reads for each region, when a block closes or is opened again. A number in each allotment. A misspelt region has more failed follow-ups.
A restore makes versions jump too, so after one the block serves all checkouts until it is opened again.

A block that is spoilt while all its first grants are held up has no open allotment to keep the watcher. That is [bug 1891](bug-1891-a-late-allotment-has-no-watcher.md).
