# Bug 322: a restore that overlapped large deploys could never be finished

State: fixed

Found by: a tester of the fix of [bug 234](bug-234-restore-overfills-the-setup.md)

**How it showed.** The restore closed the cluster, and could not end with over 7 MiB of setup. It asked for modules to be removed, and their removal was refused until it had ended.

**Cause.** A removal is a deploy, and those are refused during a restore.

**Fix.** A removal is let through. If the backup has a module of that name, the end of the restore still brings it.

**Test.** `TestARestoreThatHasNoRoomEndsOnceModulesAreRemoved`.

**Cost.** None.
