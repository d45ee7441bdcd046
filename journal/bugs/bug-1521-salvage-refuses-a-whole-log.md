# Bug 1521: a salvage refuses a folder that has lost only its count

State: fixed

Found by: a test of the fix of [bug 1194](bug-1194-a-lost-end-passes-for-an-old-disk.md)

**How it showed.** `store/synced` was removed from a stopped proxy's folder. `fletch salvage` called the folder corrupt and made no backup, where 4fe11fcb saves all its objects.

**Cause.** A salvage opened the log as a start does, and so demanded proof that its end was there. But its folders may be the last copies, and it never promises their last writes.

**Fix.** A salvage does without that file. Like any opening it writes a new one, which is one more reason to give it copies.

**Test.** `TestAFolderThatHasLostOnlyItsCountCanBeSalvaged`.

**Cost.** None.
