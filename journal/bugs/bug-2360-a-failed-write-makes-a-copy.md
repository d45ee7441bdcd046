# Bug 2360: after a failed write, a folder could pass for a copy

State: fixed

Found by: a second reading of [bug 2302](bug-2302-rsync-skips-the-note.md)'s fix

**How it showed.** When the disk refused a write or a sync of the counter, the store's count was one ahead of that file. The stopping proxy would date its note by that count, and its next start would call the folder a copy.
If most voters of a group met that together, as on shared storage, it would wait for `confirm-disk`. No answer could be wrong. A test showed the count; the rest is from reading the code.

**Cause.** The note followed the number that the counter was last given, whether or not the disk had taken it.

**Fix.** It follows only a number that has been synced.

**Test.** `TestTheCounterIsNotAheadOfItsFileAfterAWriteError`.
