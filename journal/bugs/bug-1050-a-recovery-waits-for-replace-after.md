# Bug 1050: a recovery waited out the whole `--replace-after`

State: fixed

Found by: a test of the tools for disasters, on real processes

**How it showed.** With ten minutes of that, it still waited after 140 s for voters that had died before it began. `--assume-stopped` changed nothing.

**Cause.** It awaited every member that was not yet absent. With the default, the dead are absent before the fence is over, so no test saw it.

**Fix.** It awaits the survivors, and any other member that is up or leaving. A dead voter that returns becomes a survivor, as before.

**Test.** `TestARecoveryDoesNotWaitForTheDeadToBeReplaced`.

**Cost.** None.
