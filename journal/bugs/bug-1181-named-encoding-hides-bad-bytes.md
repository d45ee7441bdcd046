# Bug 1181: `import --encoding` replaces bad bytes silently

State: fixed

Found by: a search for the mistake of bug 1038

**How it showed.** A byte that the named encoding lacks was imported as U+FFFD.

**Cause.** The library's decoders give that character, and no error.

**Fix.** With `--encoding`, a row that has it is bad.

**Test.** `TestBytesThatTheNamedEncodingLacksMakeABadRow`.

**Cost.** A file that really has that character must be in UTF-8, or in UTF-16 with a mark, and be imported without the flag.
