# Bug 1351: `import --encoding` garbled a file that has a byte order mark

State: fixed

Found by: a test of other fixes from outside

**How it showed.** A file saved as Excel's "CSV UTF-8" and imported with `--encoding windows-1252` stored `CafÃ©`, under a field named `ï»¿note`.

**Cause.** The named encoding was applied to the mark too.

**Fix.** The mark outranks the name, as in browsers. One call of the library does that.

**Test.** `TestAByteOrderMarkOutranksTheNamedEncoding`.

**Cost.** None.
