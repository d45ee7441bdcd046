# Bug 1172: a heartbeat that was read late told a thawed proxy its old time

State: fixed

Found by: a review of what earlier fixes had left

**How it showed.** In a story, a proxy was frozen for 10 s, and read a heartbeat from before that 150 ms after the thaw. It then judged tokens by a time that lagged by 10 s. [Bug 700](bug-700-a-held-up-heartbeat-told-the-time.md) had allowed 100 ms.

**Cause.** No margin can tell when a message was sent.

**Fix.** A proxy whose wall clock has gained over a second asks all proxies for their clocks, and takes only answers to that question. It moves its time up to what most have reached, and judges no token until most are no later than its time.
It need not ask if its groups have gained as much. The messages are those of [referees](bug-224-one-clock-step-stops-calls.md), so no format changes, as it would have if leaders echoed their followers' stamps.

If too few agree, the proxy goes on once its pings have been answered for 3 s. One clock that has stepped looks just like the only one that has seen a freeze, and must not stop a proxy for good.

A freeze of the client, its proxy and the holder with all their clocks is not seen. Up to the holder's next word from its voters, all three have the same clocks and messages as in a run without a freeze.
A call without `Fletch-Sent` waits for that word.

**Test.** `TestHeartbeatsThatAreReadLongAfterAFreezeDoNotTellTheTime`.

**Cost.** A wall clock that steps ahead costs a message to every proxy, and 503 until most have answered. If only half of the cluster confirms it, that lasts 3 s.
