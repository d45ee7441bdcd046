# Bug 1114: behind a balancer, a watch stayed at a proxy that was cut off

State: fixed

Found by: a test of the clients and balancers from outside

**How it showed.** 10 of 20 watches were stale and lacked a write after 42 s, which a new watch at the same URL had.

**Cause.** All three clients left a stream for stale keys only if they had another URL. They took one URL for one proxy.

**Fix.** That exception is gone. The patience doubles from 3 to 30 s, as with several URLs.

**Tests.** "also behind a balancer" in `TestAWatchGoesOnAtTheNextProxy`, and its twins in Python and TypeScript. The first form of Python's passed without the fix:
its heartbeats renewed no lease, so the watch left for being behind. All three now have a lease that outlasts the test.

**Cost.** While a holder is out of reach, a watch with one URL reconnects every 30 to 45 s, and more often at first. Its other keys are stale for about half a second each time.
