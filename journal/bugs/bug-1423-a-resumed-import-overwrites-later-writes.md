# Bug 1423: a resumed import overwrote later writes

State: fixed

Found by: a test of imports from outside

**How it showed.** One row waited for a paused shelf while the others went on. A seat was imported and sold, and 9 s later the import was killed. The same command, with `--replace`, made the seat free again.

**Cause.** The progress file had only the rows before the first that had not ended.

**Fix.** It has the last row that has ended, and those before it that have not. `--parallel` bounds their number. Pausing the import behind a slow row would still repeat rows of any age.

**Test.** `TestRowsThatOvertookAFailedOneAreNotWrittenAgain`.

**Cost.** None.
