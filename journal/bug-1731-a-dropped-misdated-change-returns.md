# Bug 1731: an old disk serves a misdated value that feeds had dropped before its erasure

State: open

Found by: a test of the fix of [bug 1485](bug-1485-an-old-disk-serves-a-misdated-change.md) from outside

**How it shows.** As [bug 1730](bug-1730-no-receipt-shows-a-wrong-date.md) did, if a feed's limits have ended the change at all proxies before the erasure, and its date is still to come.
On real processes, with `--keep` raised again meanwhile, all six proxies then served the value.

**Cause.** The ledger covers a future date only if a receipt or a feed shows it. Here only the old disk does.

**Why it is open.** A stream remembers only the date of the last segment that it has dropped. Going by versions alone would hide new values.
A proxy could go by those only for the records that its disk had before it learned of the erasure, but a page does not say which disk a record is from. That has not been built.

**Test.** `TestAnOldDiskBringsBackNoMisdatedChangeThatFeedsHaveDropped` is expected to fail.
