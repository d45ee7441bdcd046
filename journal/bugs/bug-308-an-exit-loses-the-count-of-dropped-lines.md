# Bug 308: an exit could lose the line that counts the log's drops

State: fixed

Found by: a tester of the fix of [bug 302](bug-302-queued-log-lines-lost-at-exit.md)

**How it showed.** Over 4,096 lines were queued at a SIGTERM. In 5 runs of 21, nothing said that some had been dropped.

**Cause.** The queue was empty for a moment before that line came.

**Fix.** The line is queued before the last one counts as written.

**Test.** `TestTheLogIsNotDrainedBeforeItHasReportedItsDrops`.

**Cost.** None.
