# Bug 1200: a user's limit closes a connection that a balancer is about to use for another

State: open

Found by: a test of the clients and balancers from outside

**How it shows.** A shopper reads 60 keys at once through nginx, every 5 s. In 90 s, 18 requests, hers or others', meet a connection that the proxy has just closed, and get nginx's 502.
Fletch's clients retry, and no write took over 0.4 s. A caller that does not retry is left with an unknown outcome.

**Cause.** `Registry.Claim` counts an idle connection for the caller of its last request, and closes it when she is over her limit. A proxy cannot tell a balancer's connection from her own.

**Options.** Neither was built. To spare connections whose requests have a balancer's header would let any user lift her limit by sending that header.
To close only after an answer that says `Connection: close` has no race, but does not work for a stream, which would then have to be refused while she has idle connections.

**Test.** `TestAUsersLimitClosesNoConnectionThatABalancerShares`, expected to fail.
