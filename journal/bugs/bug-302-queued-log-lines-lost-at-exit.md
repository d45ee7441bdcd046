# Bug 302: an exit threw away the log's queued lines

State: fixed

Found by: a tester of the fix of [bug 295](bug-295-a-lost-log-reader-kills-the-proxy.md), which caused it

**How it showed.** The log's reader was slow, or paused for some seconds, and the proxy got SIGTERM. A quarter of its `command` lines were missing.

**Cause.** Nothing waited for the queue.

**Fix.** `fletch serve` waits for it for up to 10 s before it ends.

**Test.** `TestAnExitWaitsForASlowLogButNotForEver`, and `TestAProxyWaitsForItsLogBeforeItExits` for the real program.

**Cost.** An exit takes that much longer while the reader is behind. What it has not read by then is still lost, as is the queue of a proxy that crashes.
