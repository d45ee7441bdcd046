# Bug 1435: an import wrote rows that it had not checked

State: fixed

Found by: a test of imports from outside

**How it showed.** A file was written anew during its import. One object got a price that neither version had, and the command ended with 0.

**Cause.** The second reading was compared with the first only by its number of rows, at its end.

**Fix.** Each row is compared with its hash from the check before it is written.

**Test.** `TestAnImportWritesOnlyRowsThatItHasChecked`.

**Cost.** 8 bytes of memory for each row.
