# Bug 1823: a misspelt region ends a watcher of prices

State: fixed

Found by: a test of allotments from outside

**How it showed.** An event's first region is misspelt, and a `PUT` replaces a block 2 s after `open_block`. A later `PUT` of the book raises the price from 100 to 900. Twelve seconds after that, an allotment charges 100. It breaks ALLOT-3.
That sale has the copy mended, so only a region's first buyers pay the old price. `reprice` is not affected.

**Cause.** A watcher whose block was spoilt asked the allotments in turn whether they needed it, as [bug 1563](bug-1563-a-reverted-block-has-no-watcher.md) tells. Its question to a misspelt region failed, and the rest were never asked.
It put the regions that had joined first, but learned those only at its first look, 5 s after the opening.

**Fix.** It asks all at once, and each that is open takes a watcher of its own, as in [bug 1891](bug-1891-a-late-allotment-has-no-watcher.md). That divides the allowance only once, since such a watcher never forks. The order of regions no longer matters.
An earlier first look would only have narrowed those 5 s.

**Test.** `TestAWatcherOfPricesGetsPastAMisspeltRegion`. On real processes, all copies followed 14 changes of price behind two misspelt regions, while the block was spoilt and reverted twice.

**Cost.** A block that was overwritten has a recurring follow-up for each open allotment, and not one in all, until it is closed or opened again. A region whose allotment is closed, and so sells nothing, then gets no prices from a `PUT`.
