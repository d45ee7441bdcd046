# Bug 1111: a rolling restart shut a region behind nginx for minutes

State: fixed

Found by: a test of the clients and balancers from outside

**How it showed.** Two proxies were restarted 4 s apart, under 200 watches. Both served again, but nginx said "no live upstreams" for over 120 s.

**Cause.** deploy/nginx.conf kept the default, by which one error bans a proxy for 10 s, even the last one. nginx then lets one request through, and lifts the ban when that has ended. We infer that it was mostly a watch, which never ends.

**Fix.** Each proxy is listed again as a `backup` that is never banned, so a ban only expresses a preference. It takes three errors, and lasts 2 s. In the same run, a write was served within a second of the restart.

**What lost.** `max_fails=0` alone also ends the outage. But a dead proxy then keeps its share of the requests, and with `least_conn` it would get nearly all. `least_conn` is gone for that reason.

**Test.** `TestBrokenConnectionsNeverShutAShippedBalancer`, with real nginx and HAProxy.

**Cost.** A dead proxy is tried with one request every 2 or 3 s, in place of every 10. A restarted proxy gets an even share of new watches, and no longer all of them until it has caught up.
