# Bug 1891: an allotment that opens late has no watcher of prices

State: fixed

Found by: a review of the fix of [bug 1563](bug-1563-a-reverted-block-has-no-watcher.md)

**How it showed.** A block's first grants are held up for over 5 s, and meanwhile a mistaken `PUT` spoils it. It is reverted, the grants arrive, and a `PUT` of the book changes the price. Buyers pay the old one. It breaks ALLOT-3.

**Cause.** The watcher found a block that did not lend and no open allotment, and ended.

**Fix.** A grant says when its block was opened. An allotment that opens 3 s or more after that starts a watcher for its own region, which ends by the same rule as the block's. One that opens sooner is open before the first look, while [the clocks](../../docs/guarantees.md#clocks) are right.

| Option | Why it lost |
|---|---|
| The watcher waits for every allotment to open | One that gets no seats never does |
| The watcher leaves a mark in each allotment as it ends | It needs no clock, but would make deleted allotments again |
| A late allotment sends its buyers to the block | A failover during the opening would cost a region its allotment |

**Test.** `TestAnAllotmentThatOpensAfterItsWatcherHasEndedFollowsThePrices`.

**Cost.** A number in the block. One more recurring follow-up, which only reads, for each allotment that opens late.
