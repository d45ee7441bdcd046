# Bug 1341: under `pull`, a rush now and then starves some writers until it ends

State: open

Found by: the gate, after the fix of bug 1190

**How it showed.** 40 proxies write one object 2,000 times a second for 10 s, and the slowest write must take under 6.7 s. On the story's seed it took 5.9 s at 4fe11fcb, and takes 8.4 s since that fix. Every write is still served. Eight other seeds gave:

| | The slowest write, in seconds |
|---|---|
| 4fe11fcb | 2.4, 2.8, 2.8, 3.0, 3.1, 3.1, 5.9, 7.7 |
| With the fix | 2.5, 2.8, 2.8, 2.9, 3.0, 3.1, 9.3, 9.9 |

So the long waits are older than the fix, and as frequent. They may have become longer.

**Cause.** Not traced.

**Fix.** None. The fix of bug 1190 stays, since that bug lost confirmed writes.

**Test.** `TestUnderPullAHotObjectStarvesNoneOfItsWriters` is expected to fail, with its limits as they were. Any change of timing decides anew which seeds show it, so it plays them in turn until one does. A failed attempt or an unserved write still fails the gate.
