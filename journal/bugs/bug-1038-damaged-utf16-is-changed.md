# Bug 1038: a damaged UTF-16 file was restored with a changed value

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** Half of a surrogate pair became U+FFFD, and the restore ended with 0.

**Cause.** The library's decoder replaces what it cannot decode, and has no strict mode.

**Fix.** Package `plaintext` fails on half a character, for every file that it reads. It checks the input, since U+FFFD in the output may be the user's own.

**Test.** `TestDamagedUTF16IsAnError`.

**Cost.** None.
