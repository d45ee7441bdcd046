# Bug 2163: a tab that has missed a message stays live

State: fixed

Found by: pausing a tab in Chromium's debugger for half a second

**How it showed.** The tab kept an old seat map under "Live", and applied later changes to it.

**Cause.** Chromium drops what is broadcast to a paused tab. The pieces of a shared stream had no numbers, so the next heartbeat renewed the lease as if all had come.

**Fix.** They are numbered, and a tab that finds a gap begins a new stream. A checksum in each change lost: it costs every watcher bytes, and misses a lost state that no change follows.

**Test.** `TestATabThatMissesMessagesCatchesUp`, in Chromium with its debugger.

**Cost.** Tabs with an older copy of the client share streams only with each other.
