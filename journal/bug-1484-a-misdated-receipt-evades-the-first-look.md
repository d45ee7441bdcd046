# Bug 1484: a misdated receipt that moves just as an erasure begins outlasts it

State: fixed

Found by: a review of the fix of [bug 1075](bug-1075-receipt-of-the-future-keeps-erased-value.md). It has not been seen on real processes

**How it shows.** `erase --wait` succeeds some minutes before a receipt with the value expires. The value leaves the files within `--erase-within`.

**Cause.** Clocks that were minutes ahead have dated the receipt after the erasure, so only a proxy's first look shows that it is older. It evades those if all replicas of its new shelf look before its move, and all of its old shelf after.

**Fix.** A proxy remembers the seconds of the receipts that were dated well ahead when they left its shelves, and its looks count those too. So a replica of the old shelf knows of the receipt whenever it looks.

**What lost.** More looks only make it rarer. A cut of all shelves would halt the cluster for each erasure.

**Test.** `TestAnErasureWaitsForAReceiptThatMovesBetweenFirstLooks`, `TestAProxyRemembersAReceiptOfTheFutureThatHasLeftIt`.

**Cost.** A comparison for each receipt that moves, and up to 32 KiB of memory. One replica of the old shelf must run from the move until its look.
