# Bug 304: after a stall at its healthy proxy, a watch tried every silent one first

State: fixed

Found by: a tester of the fix of [bug 293](bug-293-a-served-watch-waits-behind-silence.md). The fix of [bug 280](bug-280-clients-circle-among-silent-proxies.md) caused it

**How it showed.** The first URL was healthy and nine were silent. After its link had stalled for 4 s, a watch had no news for 30.4 s, where it had been 9.2 s.

**Cause.** A stream that fell silent counted as having served no key, so the watch did not go back to its proxy.

**Fix.** In all three clients, such a stream counts the keys that it served until then. So it gets the one return of [bug 297](bug-297-a-stranded-key-silences-a-watch.md). Its silence is still a loss.

**Test.** `TestAWatchReturnsToAProxyThatStalledBeforeItHasTriedAllSilentOnes`, and its likes in TypeScript and Python.

**Cost.** If that proxy stays silent, and the next URL is silent too, the watch loses 3 s more. That is so when its region is lost.

**What remains.** There is one return. After a stall that outlasts it, about 9 s, the watch tries its other URLs first, at 3 s for each silent one ([bug 307](bug-307-a-vain-return-counts-twice.md)).
