# Bug 13: allotments sold another block's seat, a seat twice, or at another event's price

State: fixed

Found by: the review at 52a7f88

**How it showed.** A show on tour had `event/7/block/0@osaka` and `event/7/block/0@tokyo`. A buyer who asked for a seat in Tokyo bought one in Osaka.
With both blocks opened, seat 1 was sold twice, and Tokyo's prices replaced Osaka's.

**Cause.** The names of allotments and of copies of prices left out the region of their block, in the library and in both `Buyer`s.

**Fix.** The names have it: `event/E/allotment/HOME/B@REGION` and `event/E/price-copy/HOME@REGION`. `open_block` demands a counter and a price book of the block's own region.
To refuse the second block would not have been enough, since a buyer can name a block that was never opened. The shop had a like fault, [bug 115](bug-115-shop-matched-by-number.md).

**Tests.** `TestABuyerGetsASeatOfTheBlockThatSheNames` on real processes, `TestBlocksThatDifferOnlyInTheirRegionSellNoSeatTwice`,
`TestEventsThatDifferOnlyInTheirRegionKeepTheirOwnPrices`, `TestABlockIsOpenedOnlyWithTheCounterAndThePricesOfItsOwnRegion`.

**Cost.** The keys change. Close all blocks and wait until they have no loans, then deploy the library and the new clients, and open the events and blocks again.
