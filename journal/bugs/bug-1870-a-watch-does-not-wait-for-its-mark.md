# Bug 1870: a watch showed a write before its witness had saved it

State: fixed

Found by: a review of the fix of [bug 1680](bug-1680-a-read-at-a-voter-has-no-witness.md). The simulator shows it. It has not been tried on real processes

**How it showed.** A proxy outside a shelf reads a key for a new watcher, and shows a write that no other client has heard of. It loses power before its next sync, and the shelf's voters return on old disks. The shelf goes on without that write.

**Cause.** The holder leaves it to such a proxy to be the witness. That began to write the mark in the same round, but only answers waited for the sync.

**Fix.** A watch's state waits in the same queue (`gate.passState`).

**Test.** `TestAWatchShowsNoWriteThatItsProxyCanForget`.

**Cost.** A state that a proxy reads from another waits for one sync, if its mark is new there. There are no further syncs.
