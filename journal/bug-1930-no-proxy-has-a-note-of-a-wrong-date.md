# Bug 1930: an old disk serves an erased value whose wrong date no proxy has a note of

State: open

Found by: a review of the fix of [bug 1485](bug-1485-an-old-disk-serves-a-misdated-change.md)

**How it shows.** Clocks that are ahead date a change in the future, and feeds drop it. Every proxy that had it then loses its disk, or goes back to an earlier copy, before the key is erased.
Once the date has come, a proxy starts on a copy that has the change. Its feed serves the value.
Among six real proxies all then served it. They did not while a log still had the change, since its replay brings the note back, nor after an earlier erasure had put the date into the ledgers.

**Cause.** An erasure that has ended covers changes by their dates. A dropped future date is noted only on the disks that had the change ([bug 1731](bug-1731-a-dropped-misdated-change-returns.md)), and 4fe11fcb notes none.

**Why it is open.** Going by versions alone hides new values for good if an erasure names too high a version, or versions repeat. That is worse, and needs no fault.
The old disk's proxy could go by versions for what it has loaded, but would have to tell those records from the ones that its log replays. Or the atlas could keep the dates. Neither has been built.

**Test.** `TestAnOldDiskBringsBackNoMisdatedChangeThatNoProxyHasANoteOf` is expected to fail.
