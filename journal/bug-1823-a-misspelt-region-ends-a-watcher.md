# Bug 1823: a misspelt region ends a watcher of prices

State: open

Found by: a test of allotments from outside

**How it shows.** An event's first region is misspelt, and a `PUT` replaces a block 2 s after `open_block`. A later `PUT` of the book raises the price from 100 to 900. Twelve seconds after that, an allotment charges 100. It breaks ALLOT-3.
That sale has the copy mended, so only a region's first buyers pay the old price. `reprice` is not affected.

**Cause.** A watcher whose block is spoilt asks the allotments in turn whether they need it, as [bug 1563](bug-1563-a-reverted-block-has-no-watcher.md) tells. Its question to a misspelt region fails, and the rest are never asked.
It puts the regions that have joined first, but learns those only at its first look, 5 s after the opening.

**Fix.** None was tried. An earlier first look would only narrow those 5 s. To ask all regions at once divides the watcher's allowance, so that it would fail after a few rounds.

**Test.** `TestAWatcherOfPricesGetsPastAMisspeltRegion` is expected to fail. It passes if the misspelt region is named last.
