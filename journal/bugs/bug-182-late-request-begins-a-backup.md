# Bug 182: a late request began a backup again

State: fixed

Found by: a tester of the fixes of commands

**How it showed.** On real processes, two backups succeeded by their second URL. Then their first attempts arrived over a slow link, and a third backup was refused for a minute: two were under way.

**Cause.** The request that announces or renews a cut had no ID, so the fix of [bug 12](bug-12-commands-run-again.md) did not cover it.

**Fix.** All its attempts share an ID. The request that ends a cut needs none, since no later backup has that cut's name.

**Tests.** `TestABackupsRequestHasOneIDInAllItsAttempts`.

**Cost.** Like other commands, a backup is refused if its machine's clock is further behind than the last 256 commands reach. A renewal of which no attempt arrives before the backup ends still takes effect once, and holds a place for a minute.
