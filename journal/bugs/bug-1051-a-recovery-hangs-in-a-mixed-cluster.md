# Bug 1051: in a mixed cluster, `fletch recover` gave shelves up and could not finish

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** Only the atlas's leader ran the first release. The command gave a shelf up there, and then waited for a survivor that ran the next release.

**Cause.** Only upgraded proxies refused a recovery at cluster version 1.

**Fix.** That of [bug 1031](bug-1031-a-review-publishes-at-the-first-release.md): the command checks the version itself, before it asks for a confirmation.

**Test.** `TestNothingIsLeftToAProxyOfTheFirstReleaseToRefuse`.

**Cost.** As there.
