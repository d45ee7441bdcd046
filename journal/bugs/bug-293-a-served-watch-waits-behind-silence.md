# Bug 293: after one broken connection, a watch tried every silent proxy before the healthy one

State: fixed

Found by: a tester of the fix of [bug 280](bug-280-clients-circle-among-silent-proxies.md), which caused it

**How it showed.** The first URL was healthy and nine were silent. After one reset of its stream, a watch was stale for 27.5 s, where it had been for 6.2 s.

**Cause.** Every long stream counted as 3 s of loss, also one that had served to its end. So its proxy ranked as a silent one.

**Fix.** In all three clients, a stream that served every key to its end counts as lost only from its last event or heartbeat. One that fell silent was left to [bug 304](bug-304-a-stalled-watch-waits-behind-silence.md).
The rule of [bug 297](bug-297-a-stranded-key-silences-a-watch.md) also brings the watch back after the first silent proxy: in that case after 3.2 s.

**Test.** `TestAWatchReturnsToTheProxyThatServedItBeforeItHasTriedAllSilentOnes`, and its likes in TypeScript and Python.

**Cost.** If that proxy falls silent just after its stream broke, the watch may lose 3 s at it.

**What remains.** The pause before the next stream, and the caller's time over `stale`, still count as loss. If they come to 2.5 s, only the one return of bug 297 puts the proxy ahead of the silent ones.
