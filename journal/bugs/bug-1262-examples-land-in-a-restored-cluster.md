# Bug 1262: an interrupted restore wrote the examples into the restored cluster

State: fixed

Found by: a test of the mended recoveries and restores, on real processes

**How it showed.** Ctrl-C came during the last step of a restore into `fletch dev`. The cluster then had the backup's object, and ten examples.
It came with the fix of [bug 1037](bug-1037-a-refused-restore-deletes-the-examples.md), and was never released.

**Cause.** The command took any failure without a stage for a refusal, and put the examples back. But the last step had taken effect.

**Fix.** It puts them back only if the restore was refused.

**Test.** `TestARestoreThatMayHaveEndedPutsNoExamplesBack`.

**Cost.** If the first step gets no answer, the examples stay deleted, though the restore may not have begun.
