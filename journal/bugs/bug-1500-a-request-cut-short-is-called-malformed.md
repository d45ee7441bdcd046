# Bug 1500: a request that the proxy cut short was called malformed

State: fixed

Found by: a test of the changes for bug 1012, from outside

**How it showed.** 3,000 clients called one proxy, a sixth of the time with heads of 5 KiB. About one valid request in 400,000 got 400, "this is not a whole, well-formed HTTP/1.1 request". No client retries that.

**Cause.** The proxy was closing its connection, to lend the large buffer to another. Reads fail from the moment of that decision, and writes only once the socket is closed. The answer to the failed read left in between.
Any other closing of a connection in the middle of a request could do the same.

**Fix.** No answer is written once the proxy has begun to close a connection. The client sees it break, and retries.

**Test.** `TestARequestThatTheProxyCutsShortIsNotCalledMalformed`.

**Cost.** None.
