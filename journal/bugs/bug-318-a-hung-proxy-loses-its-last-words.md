# Bug 318: a proxy that a follow-up had hung could lose its last words

State: fixed

Found by: the fixing of [bug 308](bug-308-an-exit-loses-the-count-of-dropped-lines.md)

**How it showed.** By reading, and then in a test. With the log's reader behind, the line that says why the proxy ends stayed in the queue.

**Cause.** That exit does not return through `fletch serve`, which waits for the queue.

**Fix.** It waits too.

**Test.** `TestAHungProxyDrainsItsLogBeforeItExits`.

**Cost.** That exit takes up to 10 s longer while the reader is behind.
