# Bug 9: two backups to one S3 prefix both exited with 0, and neither could be restored

State: fixed

Found by: the review at 52a7f88

**How it showed.** One job ran on two machines. Both found the prefix empty, and each replaced some of the other's files.

**Cause.** The prefix was listed seconds before the first write, both backups used the same names, and a PUT replaces. A folder was safe, by `O_EXCL`.

**Fix.** Before its first file a backup stores a *claim*, a small file with a random name, and lists the prefix. It goes on only if it finds its own claim and nothing
else (`shell/backup/store.go`). Of two backups, the one that lists later sees the other's claim. If they see each other, both withdraw, and try again after a random wait.
A service whose listing lacks the claim that it has just stored is refused.

**Tests.** `TestABackupThatEndsWellInS3IsNotSpoiledByAnother`, `TestOneOfTwoBackupsGetsAPrefixThoughConditionsAreIgnored` and `TestNoPrefixIsClaimedWhereListingsLag`.
They use a stand-in for S3. No real service was tried.

**Cost.** Two more requests, and one more file in the prefix. Credentials that may not delete still work, but two backups that begin together may then both fail.

**What failed.** `If-None-Match: *` on every file. A service that ignores the header keeps the bug, and with several files both backups can fail.
