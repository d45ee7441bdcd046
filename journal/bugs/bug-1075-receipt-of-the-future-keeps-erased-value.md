# Bug 1075: a receipt from clocks that were ahead kept an erased value

State: fixed

Found by: a test of wrong clocks from outside

**How it showed.** Most clocks were 200 s ahead while a call returned a customer's value. After their repair `erase --wait` succeeded. Five disks still had the value, and a retry got it.

**Cause.** A receipt that was dated over a minute after an erasure was taken to have run after it. And a receipt expires by its date, so one that is a day ahead kept its values for a day.

**Fix.** An erasure waits for all the receipts that a proxy's replicas have when it first looks, whatever their dates (`erasure/receipts.go`). Receipts travel, so a proxy that finds some in the future tells all others their dates.
From cluster version 3, a leader also blanks such a receipt once it has had it, by its monotonic clock, for as long as any is kept (`custody/blanker.go`). A repeat then gets 410.

**What lost.** Dropping the receipt would have marked its date as forgotten, and new IDs would be refused when that date came. Moving it to the archive, where it cannot travel, would have kept a retiring shelf from ending until then.

**What is left.** A receipt that is dated only seconds too late is covered by the fix of [bug 1400](bug-1400-a-receipt-moves-behind-an-erasure.md). One that no proxy sees at its first look is [bug 1484](bug-1484-a-misdated-receipt-evades-the-first-look.md).

**Test.** `TestAnErasureWaitsForTheReceiptsFromBeforeItWhateverTheirDates`, `TestAnErasureWaitsForAReceiptOfTheFutureThatHasMoved`, `TestAReceiptOfTheFutureLosesItsValueInTimeAndStillStopsARepeat`.

**Cost.** A new kind of change in format 3. Before that version an erasure waits until the receipt's date has passed. Each erasure takes one more search of the replicas.
A proxy that restarts during an erasure waits for the receipts that it has then, so up to five minutes more in a busy cluster.
