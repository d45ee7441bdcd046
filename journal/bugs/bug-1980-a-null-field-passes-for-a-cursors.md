# Bug 1980: a file with a null field passes for a cursor

State: fixed

Found by: a test of the fix of [bug 1826](bug-1826-a-progress-file-destroys-anothers.md), on real processes

**How it showed.** `feed follow --cursor-file` overwrote another program's file that had `"source": null`, and `import --progress-file` deleted one that had `"job": null`. Both ended with 0.

**Cause.** The field was there, but reading a null leaves the command's own value in place, so the comparison passed.

**Fix.** The field must be a string.

**Test.** `TestAnotherProgramsFileIsNoCursor`.

**Cost.** None.
