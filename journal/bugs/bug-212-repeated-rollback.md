# Bug 212: a repeated rollback to the oldest version got 404

State: fixed

Found by: a reading of the fix of bug 12

**How it showed.** A rollback to the oldest version that was kept took effect. Its repeat, with the same ID, was refused with 404.

**Cause.** The rollback's new version pushed the oldest out, and the proxy looked the version up before anybody looked at the ID.

**Fix.** If the version is not kept and the atlas remembers the ID, the proxy asks the atlas's leader for the first answer, with a command that can change nothing.

**Test.** `TestARepeatedRollbackToTheOldestVersionGetsItsFirstAnswer`.

**Cost.** None.
