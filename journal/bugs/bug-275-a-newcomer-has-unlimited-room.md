# Bug 275: a newcomer was given a shelf that it had no room for

State: fixed

Found by: a reading of the recoveries and the operator's advice

**How it showed.** In a story. A leave waited for room, and a proxy with too little memory joined. It was made a voter of the shelf at once.

**Cause.** Until its first report its share was 0, which means no limit.

**Fix.** If a shelf has data and its voters have limits, it gets no new voter that has yet to report.

**Test.** `TestANewcomerIsGivenNoShelfBeforeItHasToldItsMemory`.

**Cost.** Such a change of voters waits for that report, or for 3 s if none comes.
