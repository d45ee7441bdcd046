# Bug 1484: a misdated receipt that moves just as an erasure begins outlasts it

State: open

Found by: a review of the fix of [bug 1075](bug-1075-receipt-of-the-future-keeps-erased-value.md). It has not been seen on real processes

**How it shows.** `erase --wait` succeeds some minutes before a receipt with the value expires. The value leaves the files within `--erase-within`.

**Cause.** Clocks that were minutes ahead have dated the receipt after the erasure, so only a proxy's first look shows that it is older. It evades those if all replicas of its new shelf look before its move, and all of its old shelf after.

**Why it is open.** More looks make that rarer, but only a cut of all shelves would exclude it, and each erasure would then halt the cluster.

**Test.** `TestAnErasureWaitsForAReceiptThatMovesBetweenFirstLooks` is expected to fail.
