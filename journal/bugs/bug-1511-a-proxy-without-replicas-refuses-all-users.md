# Bug 1511: at version 2, a proxy without replicas refused all users

State: fixed

Found by: a test of the fix of bug 1404

**How it showed.** One region of three was lost, and a proxy joined. All clocks were right. Its `/readyz` said 200, and a token that can expire got 503 for all the 100 s of the run. Before that fix it was served.

**Cause.** Such a proxy gets no replica, and before version 3 only its replicas could tell it the time.

**Fix.** After 2 s without a replica it asks all proxies for their clocks, as after a freeze. It takes the time once most agree within a second.
To fail `/readyz` was simpler, but the proxy would stay useless just when it is needed.

**Test.** `TestAProxyWithoutReplicasLearnsTheTimeAtVersion2`.

**Cost.** A question to each proxy, at most every 2 s until most agree. Users get 503 meanwhile.
