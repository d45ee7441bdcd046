# Bug 25: strangers took all of a proxy's processor

State: fixed

Found by: the review at 52a7f88

**How it showed.** Five floods without a token each took 1.5 to 4 processors, and some caused elections and failed writes: handshakes at the peer port, handshakes on a dear curve, 1,000 ranges of a console's file, heads in records of one byte, and tiny floats in a made-up JWT.

**Cause.** The throttle went by estimates, and a stranger chooses the work. Accepting was paid for only after a first byte. The peer port had no throttle.

**Fix.** One mechanism, with no rule for any attack. All that a connection does until its request has shown a token is timed, and the throttle is charged what exceeds the estimate. Such work leaves the queue one at a time.
Accepting is paid for beforehand. The peer port has a quarter of a processor of its own, so that clients' floods cannot keep proxies apart.
It goes by elapsed time, so code that waits before a token is known must call `rest` first. A wait that is missed costs others at most 100 ms.
No server can meet a full link, or connections that come faster than it may accept them. Those wait in the kernel's queue.

**Tests.** `TestStrangersHandshakesAtThePeerPortLeaveAProxyToItsClients`, `TestStrangersHandshakesOnADearCurveLeaveAProxyToItsClients`, `TestRangesOfAConsoleFileLeaveAProxyToItsClients`, `TestHeadsInTinyRecordsLeaveAProxyToItsClients`,
`TestTinyFloatsInAMadeUpJWTLeaveAProxyToItsClients` and `TestSilentConnectionsLeaveAProxyToItsClients`, with four controls. `make quiet` runs them. Each flood has a process of its own. One honest client has another address, and one has the flood's and an open connection.

**Cost.** A busy machine admits fewer handshakes: `fletch-lab attack handshakes` got 3,316 against 5,991, in one run each.

**What failed.** Charging afterwards while releasing whole bursts left a p99 of 3 to 11 s.
A handshake at first gave up its turn at the door, just before its cryptography, so several ran at once. It now takes a turn again.
