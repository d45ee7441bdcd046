# Bug 1101: a transaction or call that only reads one key moves it

State: fixed

Found by: a test of the core from outside

**How it showed.** Twelve such transactions, with a token that may only read, moved an object from Osaka to Frankfurt.

**Cause.** They counted as any other operation. Under `pull` each fetched its object.

**Fix.** They count as reads, and under `pull` they go to the object.

**Test.** `TestATransactionThatReadsOneKeyDoesNotMoveIt`.

**Cost.** Such reads from afar no longer get quicker by being repeated.
