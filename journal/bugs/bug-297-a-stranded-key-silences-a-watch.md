# Bug 297: one stranded key kept a watch at silent proxies, so its other keys got no news

State: fixed

Found by: a tester of the fix of [bug 280](bug-280-clients-circle-among-silent-proxies.md), which caused it

**How it showed.** Two of five regions were paused. A watch of a healthy key and a stranded one had no news of the healthy key for 18.3 s. Before that fix the longest gap was 0.4 s.

**Cause.** A proxy that the watch left for a stale key came after all that it had not tried, so it went through the six silent ones in a row.

**Fix.** In all three clients, a watch remembers the proxy whose stream ended last with a key live. If the search for a better one gives no state for 3 s, it goes back there once.
The search goes on when it next leaves that proxy.

**Test.** `TestAStrandedKeyDoesNotKeepAWatchAtSilentProxies`, and its likes in TypeScript and Python. `TestProxiesThatServeHalfAWatchDoNotHideTheRest` guards the search.

**Cost.** The healthy keys are still stale for about 3 s at each silent proxy that is tried: in that case the longest gap is now 3.1 s. A proxy that sends heartbeats but serves no key still holds the watch for its whole patience, up to 45 s.
And the search is slower: while some key is live, each silent proxy adds that patience to the way to one that serves all keys.

**Not chosen.** To count no loss for a stream with heartbeats. Two proxies that are cut off from a key's holder would then hide the rest for ever.
