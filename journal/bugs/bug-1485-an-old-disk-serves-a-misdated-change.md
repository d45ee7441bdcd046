# Bug 1485: an old disk brought an erased value back after wrong clocks

State: fixed

Found by: a review of the fix of [bug 1040](bug-1040-old-disk-serves-erased-value.md). Its case passes on real processes

**How it shows.** Most clocks were ahead when a value was written. It is erased before that date comes, and a proxy then starts on an older disk. Its feed has the value.
Such a disk also brings a value back if a recovery takes it for a shelf's best survivor, after the erasure has ended. The report then lists the key.

**Cause.** The ledger covers only changes that are dated before the erasure's end. A recovery knows only the erasures that are in the atlas.

**Fix.** A receipt stays until its date has come, so the receipts show which future dates are in use, even if feeds have dropped their changes.
Proxies tell each other those as they agree on an erasure, and its entry in the ledger covers them too (`erasure/misdated.go`). The recovery is [bug 1666](bug-1666-a-recovery-revives-an-erased-value.md).

Not every wrong date is in a receipt: see [bug 1730](bug-1730-no-receipt-shows-a-wrong-date.md).

If no proxy has seen the date at all, it still gives itself away while it is over a minute in the future. Pages, gifts and the old disk's own erasure go by versions alone for such a change (`latestDate`).
Only an old disk that starts after an unseen date has come can still serve the value. That needs every proxy which had the change to have lost its own note of it: [bug 1930](bug-1930-no-proxy-has-a-note-of-a-wrong-date.md).

**What lost.** Going by versions alone would hide new values for good if an erasure names too high a version, or if versions repeat after a shelf has gone on from old disks.

**Replaced.** Erasures now go by versions alone: see [bug 1930](bug-1930-no-proxy-has-a-note-of-a-wrong-date.md).

**Test.** `TestAnOldDiskBringsBackNoErasedValueWhateverItsDate`.

**Cost.** In those two cases, a new value is hidden if it bears one of the dates that the wrong clocks had shown, or while its own date is over a minute in the future.
