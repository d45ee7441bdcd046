# Bug 53: in a rush, a request that cost a little more was almost never served

State: fixed
Found by: the review at 52a7f88

**How it showed.** Of calls with short arguments 28% were served, and of those with 300 bytes, such as a checkout of several blocks, under 1%.

**Cause.** A line charged the whole cost before the turn. In a rush the cheapest are served just as their patience ends, so all dearer ones expired first. A refused caller also stayed charged.

**Fix.** A newcomer pays a part by lot, and the rest once she is served. So her chance goes by her cost. A refusal leaves no debt.

**Tests.** `TestAShopperWithALongerBasketGetsHerShareOfARush`, `TestACheckoutOfSeveralBlocksGetsItsShareAtAFullDoor` and `TestAServiceWithLargeWritesGetsItsShareOfALine`.

**Cost.** Requests of over 256 bytes no longer keep their exact order between callers.
