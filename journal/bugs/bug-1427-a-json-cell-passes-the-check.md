# Bug 1427: a cell of JSON passed an import's check, and was then refused

State: fixed

Found by: a test of imports from outside

**How it showed.** A cell of `--type json` had half a surrogate pair. The import stopped there, half done, even with `--skip-bad`.

**Cause.** The check allowed that and repeated names, which proxies refuse.

**Fix.** Both make a bad row.

**Test.** `TestWhatWouldBeMisreadIsNamed`.

**Cost.** None.
