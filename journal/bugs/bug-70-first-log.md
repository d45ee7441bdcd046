# Bug 70: damage in a new store's first log went unnoticed

State: fixed

Found by: the review at 52a7f88

**How it showed.** A bit was flipped in the middle of a new store's log, after a power cut. The store opened with 50 of its 100 synced writes.

**Cause.** Pebble makes that log before it raises its format, so its chunks are of an older type, which the check for later writes does not know.
The witness of [bug 5](bug-05-lost-end-of-log.md) does not cover the second before a power cut.

**Fix.** Each start begins a new log before it writes anything (`resume` in `raftlog/store.go`).

**Test.** `TestDamageBeforeTheLastWriteIsFoundInTheFirstLogToo`.

**Cost.** One more file made at a start. Not measured.
