# Bug 1113: nginx kept sending to a proxy that was cut off

State: fixed

Found by: a test of the clients and balancers from outside

**How it showed.** Beside a healthy proxy, some writes failed after 10 s of retries.

**Cause.** Free nginx has no health check, and counts a 503 as a failure only if it may pass the request on. A client with one URL waited out each `Retry-After`, and often met the same proxy again.

**Fix.** `proxy_next_upstream http_503 non_idempotent`, with two tries. A proxy's 503 always means that the attempt had no effect and never will, so at most one copy can run, and `Fletch-No-Resend` stays true.
After a broken connection or any other status, nothing is sent again.

**Tests.** `TestTheShippedNginxGetsPastAProxyThatCannotServe`. `TestTheShippedBalancersPassOnEveryOtherFailure` and `TestTheShippedBalancersSendNoRequestTwice` guard the promise.

**Cost.** A 503 that every proxy gives, as for a stranded shelf, takes two attempts and up to twice as long. A few of those can turn new requests from a healthy proxy to its neighbours for 2 s.
