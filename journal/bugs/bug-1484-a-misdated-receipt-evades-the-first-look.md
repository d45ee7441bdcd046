# Bug 1484: a misdated receipt that moves just as an erasure begins outlasts it

State: fixed

Found by: a review of the fix of [bug 1075](bug-1075-receipt-of-the-future-keeps-erased-value.md). It has not been seen on real processes

**How it shows.** `erase --wait` succeeds some minutes before a receipt with the value expires. The value leaves the files within `--erase-within`.

**Cause.** Clocks that were minutes ahead have dated the receipt after the erasure, so only a proxy's first look shows that it is older. It evades those if all replicas of its new shelf look before its move, and all of its old shelf after.

**Fix.** A proxy remembers the seconds of the receipts that were dated well ahead when they left its shelves, and its looks count those too. So a replica of the old shelf knows of the receipt whenever it looks.

That alone failed if all those replicas restarted before their looks. So the new shelf's proxies remember the receipt's arrival too, and each look counts such seconds until the wait could first have ended.
One of those that restarts makes a new first look, which finds the receipt itself.

**What lost.** More looks only make it rarer. A cut of all shelves would halt the cluster for each erasure.

**Test.** `TestAnErasureWaitsForAReceiptThatMovesBetweenFirstLooks`, `TestAnErasureWaitsForAReceiptThatOnlyItsOldShelfSawMove`, `TestReceiptsOfAFastClockThatKeepMovingHoldUpNoErasureForGood`, `TestAProxyRemembersAReceiptOfTheFutureThatHasLeftIt`.

**Cost.** A comparison for each receipt that moves, and up to 32 KiB of memory. An erasure can take twice as long if a client dates its IDs over 15 s ahead, and their objects move meanwhile.
