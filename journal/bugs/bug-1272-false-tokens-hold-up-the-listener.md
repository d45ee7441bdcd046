# Bug 1272: false tokens on new connections hold up every other address

State: fixed

Found by: a test of the changes for bug 1012, from outside

**How it showed.** Without TLS, 3,500 clients at one address sent false JWTs, each on a new connection. From another address, `/readyz` and a new shopper's call took 1.6 s. On 4fe11fcb they took 19 and 43 ms.

**Cause.** A first request skipped the throttle, and was charged afterwards. The listener then waited for that debt, so the line formed in the kernel, where addresses take no turns.

**Fix.** Once a connection without a valid token has got 401, its address's first requests wait for the throttle, for up to a minute (`admit.Suspects`). The same run takes 14 and 24 ms.

**Test.** `TestNewConnectionsAreNoWayPastTheThrottleForAFalseToken`.

**Cost.** Behind a balancer without TLS, one 401 does that to all new connections, so a surge's backlog may again wait where the door cannot see it. That was not measured. Nor was a flood that gets no 401.
