# Bug 291: `safe-to-stop` said yes for another proxy that advertised the same URL

State: fixed

Found by: a tester of the fix of [bug 273](bug-273-safe-to-stop-through-a-balancer.md)

**How it showed.** All proxies advertised their balancer's URL. The command succeeded for the balancer's pick, and the restart of the proxy that was meant stranded two shelves.

**Cause.** It was enough that the answering proxy advertised the URL.

**Fix.** No other may advertise it.

**Test.** `TestSafeToStopTakesAURLThatSeveralProxiesAdvertiseForABalancer`.

**Cost.** In such a cluster the proxy must be named.
