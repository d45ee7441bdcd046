# Bug 1230: the restart of one proxy with a low disk had writes refused

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** One proxy of six had 200 MiB free. Three restarts of it cost 635 refused writes to fed keys, though all other disks had room.

**Cause.** Since [bug 1025](bug-1025-low-disks-emptied-a-feed.md), a low disk is stuck unless most keepers have vouched. After a start nobody had been asked yet, and the leaders believed it.

**Fix.** A stream is stuck only once it has been offered for three rounds in a row.

**Test.** `TestALowDiskIsStuckOnlyOnceItsOffersHaveFailed`.

**Cost.** Where all disks are low, writes go on for up to 6 s after a start. Their records are kept.
