# Bug 1731: an old disk served a misdated value that feeds had dropped before its erasure

State: fixed

Found by: a test of the fix of [bug 1485](bug-1485-an-old-disk-serves-a-misdated-change.md) from outside

**How it showed.** As [bug 1730](bug-1730-no-receipt-shows-a-wrong-date.md) did, if a feed's limits had ended the change at all proxies before the erasure, and its date was still to come.
On real processes, with `--keep` raised again meanwhile, all six proxies then served the value.

**Cause.** The ledger covered a future date only if a receipt or a feed showed it. Here only the old disk did.

**Fix.** A store that drops a segment keeps those of its dates that have not surely come, in the names of at most four empty files (`changefeed/ahead.go`). An erasure's entry covers them like the others.
The old disk's own proxy has had the change, so at least that one has either the change or its date.

**What lost.** Going by versions alone would hide new values. The old disk's proxy could go by those for what it had before it learned of the erasure,
but would have to hold back its records at every start, and tell the replayed ones from the new. Noting the dates as records are written would cost every write, where a drop of such a segment is rare.

**Replaced.** Erasures now go by versions alone: see [bug 1930](bug-1930-no-proxy-has-a-note-of-a-wrong-date.md).

**Test.** `TestAnOldDiskBringsBackNoErasedValueWhateverItsDate`.

**Cost.** A segment with such dates is read once more before it goes, and the folder is synced. A new value is hidden if it bears one of those dates, and an erasure has named a version beyond it.
