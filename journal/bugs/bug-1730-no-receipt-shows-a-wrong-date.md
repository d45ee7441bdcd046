# Bug 1730: an old disk served an erased value whose wrong date no receipt showed

State: fixed

Found by: a test of the fix of [bug 1485](bug-1485-an-old-disk-serves-a-misdated-change.md) from outside

**How it showed.** Six real proxies' clocks are 15 minutes ahead while a client with a right clock writes a value. They are repaired, and `erase --wait` succeeds. A proxy that then starts on an older disk serves the value in its feed.
So it does if the client's clock was ahead too, and all stayed so for longer than receipts are kept.

**Cause.** The ledger learned future dates only from receipts. Those are dated by their IDs, and expire by the wrong clocks.

**Fix.** It also learns the dates of the changes that the erasure finds in feeds.

**What lost.** The dates of expired receipts would cover only the second case. All dates up to a feed's newest would be simpler, but would hide a key's new values until then if an erasure names too high a version.

A change that feeds have dropped was [bug 1731](bug-1731-a-dropped-misdated-change-returns.md).

**Replaced.** Erasures now go by versions alone: see [bug 1930](bug-1930-no-proxy-has-a-note-of-a-wrong-date.md).

**Test.** `TestAnOldDiskBringsBackNoErasedValueWhateverItsDate`.

**Cost.** While an erasure is under way, a feed's newest records are decoded once more.
