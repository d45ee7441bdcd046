# Bug 1046: a restore over 2 Mbit/s loaded nothing, and left the cluster closed

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** After two commands the link had carried 37 MB of a file of 6 MB, and no object was loaded.

**Cause.** The command always sent 16 batches of 256 KiB at once. The client and the proxy gave each 10 s, so all timed out, and began again together.

**Fix.** The command's window starts at 64 KiB. It doubles while batches take under 2 s, and halves otherwise. The times of the client and of the proxy count from when a restore's bytes last moved. An attempt that only gets as far as an earlier one is no progress, so `--patience` still ends a restore that is stuck. A command that fails while the cluster is closing now also says that it stays closed.

A window alone would not do: a setup or one line may have megabytes, and cannot be split.

**Test.** `TestARestoreOverANarrowLinkSendsEverythingOnce`, `TestAWindowFollowsItsLink`, `TestTheBodyOfARestoreMayOutlastItsTimeout`, `TestARestoreThatGetsNowhereEndsAndSaysThatTheClusterIsClosed`.

**Cost.** Six round trips until the window is full.
