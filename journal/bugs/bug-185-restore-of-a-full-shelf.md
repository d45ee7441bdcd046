# Bug 185: a backup of a very full shelf did not restore into a cluster of its size

State: fixed

Found by: a tester of the fixes of commands

**How it showed.** By reading: a shelf can have over 500,000 follow-ups, and its backup succeeds. A restore stopped at that number, and asked for more proxies.

**Cause.** The restore kept to the clients' limit, because a shelf beyond it could not work off its calls. Since [bug 45](bug-45-full-shelf.md) it can.

**Fix.** The rule is gone. Memory still bounds a restore.

**Tests.** `TestABackupOfAShelfWithMoreFollowUpsThanClientsMayAddIsRestored` (real processes, tag `slow`). It replaces a test that demanded the refusal, with the same import.

**Cost.** A shelf that is restored beyond the limit answers 429 to clients' operations that add follow-ups, until it has worked some off. No format changed.
