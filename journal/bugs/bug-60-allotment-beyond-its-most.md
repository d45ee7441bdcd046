# Bug 60: an allotment was filled beyond its most

State: fixed

Found by: the review at 52a7f88

**How it showed.** An allotment of at most 20 seats had 420, after a shopper held at the block and released there. Reserves that expired left it with 80, and a release during a refill with 26. No seat was lost.

**Cause.** An allotment took any release, and returned seats only once it had twice its share.

**Fix.** It knows its `most`. A release without room is told to ask the block. An expiry without room is passed on to the shop, since a rejection would leave its seats held. A grant's excess goes back at once.

**Tests.** `TestAShopperCannotFillAnAllotmentBeyondItsMost`, `TestReservesThatExpireDoNotFillAnAllotmentBeyondItsMost`, `TestARefillThatMeetsAReleaseDoesNotFillAnAllotmentBeyondItsMost`.

**Cost.** A release at a full allotment takes a trip to the block. Allotments have a new field, so close open blocks before the deploy.
