# Bug 205: more empty flags were taken for their defaults

State: fixed

Found by: a tester of the operator's tools

**How it showed.** `token create --ttl ""` made a token that never expires, `put --id ""` ran a repeat as a new operation, and a secret file without content kept the old secret.
A backup into a folder named `*.jsonl` succeeded, and `verify-backup` then took it for a file to import.

**Cause.** The fix of [bug 184](bug-184-empty-flags.md) listed the flags to check.

**Fix.** One check refuses any flag that is given and empty. It leaves out `--endpoint-ca`, where that has a meaning, and the commands that run proxies. An empty secret file and such a name for a backup are refused too.
At first it missed flags that take a list, so `txn --put a=1 --delete ""` committed the write alone, and then an empty one after a filled one. A reading of the fix found that.

**Tests.** `TestAnEmptyFlagIsNotTakenForItsDefault`, `TestAnEmptySecretFileDoesNotKeepTheOldSecret` and `TestABackupIsNotGivenTheNameOfAnImport`.

**Cost.** A script that relied on an empty flag must leave it out.
