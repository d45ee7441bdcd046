# Bug 105: a second restore of the same source reported success, and did nothing

State: fixed

Found by: a tester of the operator's commands

**How it showed.** A cluster had been filled from a backup. After a mistake, the operator restored the same backup again. The command printed
"100 objects are restored" and exited with 0, and the deleted objects stayed deleted.

**Cause.** The cluster remembers its one restore, so that the same command can finish it. The command took "finished" for its own success, however long ago that was.

**Fix.** If the restore had finished before this command could load anything, it fails, and says that it has changed nothing (`shell/backup/restore.go`).

**Test.** `TestASecondRestoreOfTheSameSourceSaysThatItDidNothing`. `TestABackupUnderLoadLosesItsHolderAndFillsASmallerClusterFromS3` demanded the
old answer of a second restore. It now demands the refusal, and still that the data is unchanged.

**Cost.** A script that repeats the command after losing its very last answer now gets exit code 1, with a message that the restore has finished.
