# Bug 1441: a full cluster of small objects gave no backup

State: fixed

Found by: a test of the operator's tools from outside

**How it showed.** With 620,000 small objects and full memory, every replica of an idle cluster gave up its part. 4fe11fcb made the backup, within its memory.

**Cause.** The fix of bug 1056 sheds parts beyond 170% of the share. A part's 200 bytes for each object can pass that before anything has changed.

**Fix.** The oldest cut always has room for what it took at its start, and for changes of a tenth of the share. Never shedding it would let one slow reader pass the limit again.

**Test.** `TestAFullProxyKeepsItsOldestCutWhileLittleChanges`.

**Cost.** Such a proxy comes nearer to its limit.
