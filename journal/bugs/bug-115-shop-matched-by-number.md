# Bug 115: the shop sold a seat with the prices or the counter of another region's event

State: fixed

Found by: the review at 52a7f88, as a lead, and the fix of bug 13

**How it showed.** With a service token, a checkout of `event/0/block/0@osaka` took `event/0/prices@tokyo` for its price book. A basket with a block of each city counted both seats on one counter.
A shopper's own token could do neither. Also, every checkout for an event named `counterpoint` was rejected with "no price book".

**Cause.** `shop.star` told objects apart by a word anywhere in their keys, and matched them by the number in their values.

**Fix.** It derives the keys of a block's counter and price book from the block's key, and takes only those.

**Tests.** `TestABlockIsSoldOnlyWithTheCounterAndThePricesOfItsOwnRegion`, `TestAnEventsNameMayBeginLikeThatOfItsCounterOrItsPrices`.

**Cost.** An event's objects must all have one region in their keys, as the rules for shoppers already demanded. A checkout builds two more strings for each block; the time was not measured.
