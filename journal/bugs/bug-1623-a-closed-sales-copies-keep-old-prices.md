# Bug 1623: a closed sale's copies keep old prices

State: open

**For users.** A `PUT` of a price book misses its copies once all allotments are closed. Nobody pays those prices. Show the book's.

Found by: a test of allotments from outside

**How it shows.** An event's only block is closed, and a `PUT` changes its price book. Eleven seconds later the copies have the old prices. `reprice` does reach them. Nobody is charged the old price, since a closed allotment sells nothing. It breaks ALLOT-3.

**Cause.** Only a block's watcher notices a `PUT`, and that ends once all its allotments are closed.

**Fix.** None was tried. A watcher that never ends would outlive every sale, and keep `erase` waiting. Nothing else can notice a `PUT`, since that runs no procedure.
To delete a copy with its last watcher would take a count of all the event's blocks, and `open_event` and `reprice` make copies that have no watcher either.

**Test.** `TestAPutOfPricesReachesTheCopiesOfAClosedSale` is expected to fail.
