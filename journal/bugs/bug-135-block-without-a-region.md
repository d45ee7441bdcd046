# Bug 135: a shopper could not buy from a block whose key names no region

State: fixed
Found by: a tester of the clients

**How it showed.** With a shopper's token, a `Buyer` got 403 for `event/7/block/0`.

**Cause.** The fix of [bug 13](bug-13-allotments-of-another-region.md) put the block's region into the names of its allotments. Without one, a name had an empty segment, which no rule's pattern fits.

**Fix.** `-` stands for no region. An event whose region is `-`, or has a slash, is not opened, since its allotments could have another's names.

**Tests.** `TestAShopperCanBuyFromABlockWhoseKeyHasNoRegion`, on real processes, and `TestAnEventWhoseRegionWouldMakeNamesAmbiguousIsNotOpened`.

**Cost.** None.
