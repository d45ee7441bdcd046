# Bug 1464: an answer of a shelf that the origin's atlas lacks has no witness

State: fixed

Found by: a review of the fix of bug 1190

**How it showed.** Only in the code, and then in a unit test.

**Cause.** A witness notes no mark of a shelf that its atlas lacks, since that number may yet go to another. It passed the answer on all the same.

**Fix.** Any message with such a mark is parked until the atlas has the shelf.

**Test.** `TestAnAnswerOfAShelfThatTheAtlasLacksWaitsUntilItCanBeMarked`.

**Cost.** A new shelf's first answers may wait for the atlas to reach their origin.
