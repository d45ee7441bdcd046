# Bug 1302: a new connection's first request overruns its timeout

State: open

**For users.** In a crowd of new connections, a first request can wait far beyond its `Fletch-Timeout`. Keep connections open, and set a deadline in the client.

Found by: a review of the known limits

**How it shows.** While a crowd of new connections has used up their share of the processor, a further one sends a request with `Fletch-Timeout: 200ms`. It has no answer a second later.

**Cause.** The timeout is in the request's head, which is not read until the connection has had its turn. This is the bound of [bug 51](bug-51-timeout-not-kept.md).

**The bound.** Let more connections come than the proxy can read within the timeout. One stays unread. In one run it has that timeout, and in another the default. The proxy has read the same bytes in both, so no order of reading keeps the timeout.
The throttle makes that begin at its share of the processor, and not at all of it.

**Options.** To read heads without waiting would give every flood a way round the throttle.

**Test.** `TestTheFirstRequestOfAConnectionKeepsItsTimeout` is expected to fail.

**Sending the refused to a neighbour may make it worse.** At 9e088a31, 4,000 clients began every write at one proxy that had a quarter of a core, and remembered no 503.
3,677 of 82,494 attempts heard nothing for 5 s, and 3,065 in a second run at 4402b22a. In one run at cc0da9d5 none did, and 73 were late.
The p99 of whole operations was 8.6 s there, and about 5.5 s here. The cause was not traced.
