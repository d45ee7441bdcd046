# Bug 161: a proxy that was frozen with both its clocks says `stale` late

Known issue: After a machine was frozen together with its wall clock too (as a paused virtual machine may be), the open watches at it can show an old state as live for a moment: about 2 s if they are cut off from the holder. Fletch's own clients say `stale` by themselves if the freeze lasted over 3 s.

State: open

Found by: the check of [the changed tests](changed-tests.md)

**How it showed.** The simulator's check of live streams had been switched off after a thaw. In a story, a key was live after the thaw though it lacked a write from 5 s before. [The promise](../docs/watching.md#what-you-can-rely-on) is 2 s.

**Cause.** A proxy measures the age of a copy by its monotonic clock, which has skipped the freeze. The order of states, and a watch's first state, do not rest on that ([bug 66](bug-66-frozen-watcher.md)).

**What is fixed.** Every freeze that the machine's own wall clock shows. In its first round after the thaw, the proxy adds [the skip](bug-160-ctx-now-after-a-freeze.md) to the age of all its copies, and of the states that are on their way to it.
So it says `stale` as after a pause, and passes on the true age.

And every freeze of a proxy that only passes states on. It dated a copy against its subscriber's latest stamp, by subtracting the copy's age, which a freeze makes too low.
Now it takes the last stamp that came *before* it sent the request on which the copy rests, and adds the time since. So a date is a stamp plus spans that lie one behind the other, and a clock that stood still only makes it earlier.
The waits of the hops are counted in those spans, so they do not add to the age. Only the eighth for the clocks' rates is taken off, once, at the end.

**What is open.** Both clocks stood still, or the wall clock was put back during the freeze, which looks the same. A key is live until its proxy says otherwise, and a proxy that is cut off sees nothing that tells the thaw from the moment before the freeze.
To say `stale` in time it would have to say it always. So no fix is possible at the watcher's own proxy. Only the client has a clock that ran.

**Tests.** `TestAWatchAtAProxyThatWasFrozenSaysStaleAtOnce`, whose case "both its clocks stop" is expected to fail; `TestStatesThatWaitedThroughAFreezeDoNotMakeAWatchLive`, `TestAProxyThatWasFrozenDoesNotMakeAWatchBeyondItLive` and `TestAWatcherGetsNewStatesOfACopyThatAFreezeHasAged`.
The simulator lets a live state be older only for 12 s after a freeze of both clocks of its own proxy, and only by its length. Its check of the dates of copies, which is stricter than the promise, allows about 40 ms for any other freeze of that proxy.

**Cost.** When a proxy's wall clock steps ahead by over a second, its watchers may be told `stale`, and `live` with the next state. In a simulation of 80 proxies in 40 regions, copies are about 60 ms older: 0.54 s at the median, and 1.02 s at most.
A new subscriber's first state takes a round trip to the holder. Format: each state in a `Publish` has its own stamp.
