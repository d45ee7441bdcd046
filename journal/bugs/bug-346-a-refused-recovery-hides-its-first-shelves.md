# Bug 346: a recovery that was refused for one shelf did not say that it had given up others

State: fixed

Found by: a tester of the recovery

**How it showed.** `fletch recover 1 3` ended with a refusal for shelf 3. Shelf 1 had been given up by then, for good.

**Cause.** The shelves are asked for one by one, and only the error was printed.

**Fix.** The error names the shelves that have been given up.

**Test.** `TestARefusedRecoverySaysWhichShelvesItHasGivenUp`.

**Cost.** None.
