# Bug 1434: twin imports left a progress file for a job that was done

State: fixed

Found by: a test of imports from outside

**How it showed.** One import was started twice, and the second was stopped after the first had ended. A later `--replace` of that file skipped half its rows, and ended with 0.

**Cause.** Both wrote one progress file.

**Fix.** An import locks `FILE.progress.lock`. A lock on the rows' own file would forbid importing it into two clusters at once.

**Test.** `TestAProgressFileServesOneImportAtATime`.

**Cost.** The progress file needs a file system with locks.
