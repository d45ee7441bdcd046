# Bug 11: a restore dropped an issuer or a call's mark, or left a cluster that could not be backed up

State: fixed

Found by: the review at 52a7f88

**How it showed.** A restore into a cluster with an issuer of its own exited with 0, and the backup's issuer was not there. One into a cluster with an endpoint left 65,
and every later backup failed. A call for 0 seconds later came back as a timed call, which waits while memory is short: after three minutes its seats had not come home.

**Cause.** The end of a restore ignored a clash of namespaces, and the empty one is the default. It also ignored the limits on endpoints and on the setup's size.
A backup's lines had no field for `Prompt`, and the simulator's restores skip the lines.

**Fix.** A setup is added whole or refused (`SetupWith` in `atlas/restore.go`). A proxy tries that before it closes the cluster, and the atlas again at the end. The error says what to remove.
Two setups that have over 7 MiB together are refused too, since the next backup could not be restored. Lines carry `prompt`, and a test fails for any further field that they lack.

**Tests.** `TestASetupThatCannotBeAddedWholeIsRefused`, `TestARestoreDoesNotEndWithoutAnIssuer`, `TestALineKeepsEveryFieldOfAFollowUp`, `TestACallForZeroSecondsLaterIsStillOneAfterARestore` and
`TestARestoredCallForZeroSecondsLaterRunsWhileOneProxyIsThreeQuartersFull`. On real processes: `TestARestoreDropsNoIssuerWhoseNameIsFree` and `TestARestoredClusterCanBeBackedUp`.

**Cost.** A new field in a backup's lines, which an older build refuses. An operator may have to remove an issuer or an endpoint before a restore.
