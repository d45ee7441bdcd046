# Bug 161: a proxy that was frozen with both its clocks says `stale` late

State: fixed

Found by: the check of [the changed tests](../changed-tests.md)

**How it showed.** The simulator's check of live streams had been switched off after a thaw. In a story, a key was live after the thaw though it lacked a write from 5 s before. [The promise](../../docs/watching.md#what-you-can-rely-on) is 2 s.

**Cause.** A proxy measures the age of a copy by its monotonic clock, which has skipped the freeze. The order of states, and a watch's first state, do not rest on that ([bug 66](bug-66-frozen-watcher.md)).

**The first fix.** Every freeze that the machine's own wall clock shows. In its first round after the thaw, the proxy adds [the skip](bug-160-ctx-now-after-a-freeze.md) to the age of all its copies, and of the states that are on their way to it.
So it says `stale` as after a pause, and passes on the true age.

And every freeze of a proxy that only passes states on. It dated a copy against its subscriber's latest stamp, by subtracting the copy's age, which a freeze makes too low.
Now it takes the last stamp that came *before* it sent the request on which the copy rests, and adds the time since. So a date is a stamp plus spans that lie one behind the other, and a clock that stood still only makes it earlier.
The waits of the hops are counted in those spans, so they do not add to the age. Only the eighth for the clocks' rates is taken off, once, at the end.

**What that left.** Both clocks stood still, or the wall clock was put back during the freeze, which looks the same. A key is live until its proxy says otherwise, and a proxy that is cut off sees nothing that tells the thaw from the moment before the freeze.
To say `stale` in time it would have to say it always. So no fix is possible at the watcher's own proxy. Only the client has a clock that ran.

**The second fix: a lease.** The clients tolerated 3 s of silence, and heartbeats that were 3 s late, on top of the proxy's 1.7 s. So a freeze of 2.5 s showed an old state as live for over 4 s, and even a plain pause did for 3.
Now each heartbeat names the stream's age at which the oldest live copy will be 2 s old. The client counts towards that age on its own clock. A frozen clock makes the stream's age too low, which only shortens the lease.

| Option | Why not |
|---|---|
| Say `live` only on fresh evidence | The freeze can follow the check |
| The client renews a numbered request, and leases count from that | A request a second from each of 300,000 watchers, on a second connection. The stream's own request does as well, and a new stream is the renewal |
| Count from when the request was *sent*, which has no network term at all | A browser cannot tell when `fetch` wrote its request. With a handshake and a preflight at 150 ms a round trip, 0.7 s of each lease would be gone, and copies are up to 1 s old. At a satellite's 600 ms nothing would ever be live |
| Put the lease in every stream's heartbeats | Clients of 1261a67a read a heartbeat as one number |

A first design missed that a key which turns live may be older than the lease under way. Such a lease is now cut short before the `live`.
It also missed a freeze of about a second: every later lease of that stream is then too short by as much, and the watch flapped for good, since each `live` reset its patience. Leaving such a stream after some seconds still showed up to ten flaps on real processes. A client now stays stale from a lapse until a heartbeat is on time, and so leaves in the usual way.
That trial, with all three clients and freezes of 0.4 to 5 s, saw no live key lag by over 1.79 s.

**Tests.** `TestAWatchIsLiveOnlyUnderALease` and its twins in TypeScript and Python; `TestALeaseRestsOnTheOldestLiveKey`; `TestAWatchAtAProxyThatWasFrozenSaysStaleAtOnce`;
`TestStatesThatWaitedThroughAFreezeDoNotMakeAWatchLive`, `TestAProxyThatWasFrozenDoesNotMakeAWatchBeyondItLive` and `TestAWatcherGetsNewStatesOfACopyThatAFreezeHasAged`.
The simulator checks every watcher's lease with no allowance for a freeze. What a proxy itself says may still be older for 12 s after a freeze of both its clocks, and only by its length.

**Cost of the lease.** A heartbeat that is held up by over 0.6 s may now show as a moment of `stale`, where it took 2 s. A quiet stream whose copies are over 0.4 s old gets more than one heartbeat a second.
The Go client starts a goroutine for each read, and the Python client a thread for each stream.

**Cost of the first fix.** When a proxy's wall clock steps ahead by over a second, its watchers may be told `stale`, and `live` with the next state. In a simulation of 80 proxies in 40 regions, copies are about 60 ms older: 0.54 s at the median, and 1.02 s at most.
A new subscriber's first state takes a round trip to the holder. Format: each state in a `Publish` has its own stamp.
