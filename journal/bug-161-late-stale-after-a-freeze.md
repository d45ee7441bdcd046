# Bug 161: a proxy that was frozen says `stale` late

Known issue: After a machine was frozen together with its monotonic clock, its open watches can show an old state as live for a moment: about 2 s if the proxy is cut off. Fletch's own clients say `stale` by themselves if the freeze lasted over 3 s.

State: open

Found by: the check of [the changed tests](changed-tests.md)

**How it showed.** The simulator's check of live streams had been switched off after a thaw. In a story, a key was live after the thaw though it lacked a write from 5 s before. [The promise](../docs/watching.md#what-you-can-rely-on) is 2 s.

**Cause.** A proxy measures the age of a copy by its monotonic clock, which has skipped the freeze. The order of states, and a watch's first state, do not rest on that ([bug 66](bug-66-frozen-watcher.md)).

**Test.** The case "its clock stops" of `TestAWatchAtAProxyThatWasFrozenSaysStaleAtOnce` is expected to fail. For 12 s after a thaw the simulator lets a live state be older by the length of the freeze, and no more. That allowance goes with this bug.

**What is left to try.** A proxy could call all its copies stale when its wall clock jumps against its monotonic one. If both stood still, only the client can tell. No fix has been tried.
