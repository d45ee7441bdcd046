# Bug 1341: under `pull`, a rush now and then starves some writers until it ends

State: fixed

Found by: the gate, after the fix of bug 1190

**How it showed.** 40 proxies write one object 2,000 times a second for 10 s, and the slowest write must take under 6.7 s. On the story's seed it took 5.9 s at 4fe11fcb, and 8.4 s after that fix. Every write is still served. Eight other seeds gave:

| | The slowest write, in seconds |
|---|---|
| 4fe11fcb | 2.4, 2.8, 2.8, 3.0, 3.1, 3.1, 5.9, 7.7 |
| With the fix of bug 1190 | 2.5, 2.8, 2.8, 2.9, 3.0, 3.1, 9.3, 9.9 |

So the long waits are older than the fix, and as frequent. They may have become longer.

**Cause.** The tour was suspected, but it came by every shelf at least every 4 s. A waiter lives for 3 s unless its origin sends it again, and such retries have a budget of ten a second. So a first lap of over 3 s dropped hundreds of waiters at a shelf, which came back a few at a time.

**Fix.** Under `pull`, a request that waits at its own origin needs no renewal, and waits for its whole timeout. The story's slowest write now takes 4.0 s. On the other seeds 9.3 s became 3.9 s, and 9.9 s became 7.6 s. That last wait is one proxy's, ends before the rush does, and is not traced.

**Test.** `TestUnderPullAHotObjectStarvesNoneOfItsWriters`, with its seed and limits as they always were.

**Cost.** Under `pull`, a request that its origin has ended early may keep its place in a queue until its timeout.
