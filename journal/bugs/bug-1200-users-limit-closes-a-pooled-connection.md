# Bug 1200: a user's limit closed a connection that a balancer was about to use for another

State: fixed

Found by: a test of the clients and balancers from outside

**How it showed.** A shopper read 60 keys at once through nginx, every 5 s. In 90 s, 18 requests, hers or others', met a connection that the proxy had just closed, and got nginx's 502.
Fletch's clients retry, and no write took over 0.4 s. A caller that does not retry was left with an unknown outcome.

**Cause.** `Registry.Claim` counts an idle connection for the caller of its last request, and closed it when she was over her limit. A proxy cannot tell a balancer's connection from her own.

**Fix.** The request beyond her limit borrows an idle connection's place, and its own connection ends with its answer, which says so. The lender's next request must find a place anew.
An idle one is closed only after two minutes, which is longer than nginx keeps it, or for a stream. The latter is [bug 1700](bug-1700-a-stream-closes-a-pooled-connection.md).

**Not built.** To spare connections whose requests have a balancer's header would let any user lift her limit by sending that header. To spare those that others have used would miss the ones that were opened for her.

**Tests.** `TestAUsersLimitClosesNoConnectionThatABalancerShares`, `TestAPlaceThatIsLentIsNotUsedTwice`, `TestAConnectionThatWasAbandonedGivesItsPlaceUp` and `TestAStreamKeepsNoBorrowedPlace`.
`TestAUserHasOnlyHerShareOfConnections` now demands the end of each connection beyond her limit, and no longer that of her oldest.

**Cost.** A client that has lost all its 16 connections without closing them needs a new one for each request, for up to two minutes. While her requests are under way, she may have as many idle connections beside them.
