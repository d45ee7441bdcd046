# Bug 1112: one shopper's page shut a region behind nginx

State: fixed

Found by: a test of the clients and balancers from outside

**How it showed.** She read 60 keys at once, every 5 s. Within a minute nginx had banned both healthy proxies, and others' writes waited for up to 11 s.

**Cause.** Beyond her 16 connections a proxy closes her idle ones. Those are in nginx's pool, and now and then it is just using one again. That one error banned the proxy.

**Fix.** That of [bug 1111](bug-1111-restart-shut-a-region-behind-nginx.md): no number of errors leaves nginx without a proxy. That also covers the connections that a revocation or a timeout closes. The longest write of the same run took 0.4 s.

**Test.** `TestBrokenConnectionsNeverShutAShippedBalancer`.

**What was left.** The request that met the closed connection still got 502: [bug 1200](bug-1200-users-limit-closes-a-pooled-connection.md).
