# Bug 1826: a progress file or a cursor destroys another program's file

State: fixed

Found by: a test of the connectors, on real processes

**How it showed.** `import --progress-file` deleted a file that had any JSON object, and `feed follow --cursor-file` overwrote it. Both ended with 0.

**Cause.** Each filled in its own job or source, read the file over that, and then compared. A file without the field passed.

**Fix.** A file that exists must have that field.

**Tests.** `TestAnotherProgramsFileIsNoProgress` and `TestAnotherProgramsFileIsNoCursor`.

**Cost.** None.
