# Bug 1053: an idle proxy's hung disk leaves every deploy unconfirmed

State: fixed

Found by: a test of disks from outside

**How it showed.** One file system of nine was frozen. A minute later its proxy was still ready, the status said that all was well, and every deploy ended as unknown.

**Cause.** The watchdog timed only commits. An idle proxy makes none, and its saving of the atlas, for which a deploy waits, hung unseen.

**Fix.** Every kind of work that waits for the disk has a pulse that the watchdog reads: any record of the log, the witness, a checkpoint's chunk and the removal of a file. The last two share a goroutine with the saving of the atlas. A snapshot that is still arriving has none, since nothing else waits for it.

**Test.** `TestADiskThatHangsOutsideACommitFailsTheStore`.

**Cost.** Two atomic additions for each sync. A disk that takes over 10 s to delete one file now stops its proxy.
