# Bug 1117: a long watch got neither a state nor an error behind HAProxy

State: fixed

Found by: a test of the clients and balancers from outside

**How it showed.** A legal watch of 512 keys of 100 bytes said only `stale`.

**Cause.** deploy/haproxy.cfg had 48 KiB for a head that may have 64. And all clients retried a balancer's own 400 without end.

**Fix.** The buffer has 72 KiB. A watch ends as refused once all its URLs have answered 400, 414 or 431 since its last stream. One strict balancer among several URLs does not end it.

**Tests.** `TestTheShippedBalancersTakeAsLongAHeadAsAProxy`; "unless it is so for all" in `TestAWatchGoesOnAtTheNextProxy`, and its twins in Python and TypeScript.

**Cost.** HAProxy's buffers take half as much memory again.

**What a client cannot see.** A balancer that hangs up instead, or whose page a browser hides for want of CORS headers, looks like an outage. The watch then stays stale, and asks again.
