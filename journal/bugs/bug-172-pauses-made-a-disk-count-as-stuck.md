# Bug 172: ten pauses in one commit made a healthy disk count as stuck

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** In 1 of 30 reruns of [bug 166](bug-166-pauses-made-a-proxy-exit.md)'s case, the paused proxy exited with 1, long after its follow-up had ended and with no error logged.
Its last words were not kept, so that this was the cause is an inference. Six further runs that aimed at a commit did not show it. A test of the watchdog alone does.

**Cause.** The store's watchdog failed the disk after ten ticks in one commit, and each resumption of a process finds a tick due.

**Fix.** The same 10 s have 400 ticks, so it takes 400 pauses in one commit. Processor time cannot tell more here, since a stuck sync uses none.

**Tests.** `TestManyPausesInOneCommitFailNoStore`. The control is `TestAStuckSyncFailsTheStore`.

**Cost.** The watchdog wakes 40 times a second, and not once. That was not measured.
