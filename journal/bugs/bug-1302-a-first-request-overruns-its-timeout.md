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

**Sending the refused to a neighbour made it worse for a time.** Up to 4% of the attempts at one starved proxy then heard nothing for 5 s. [That is mended](../faults-near-capacity.md#two-wrong-inputs-at-the-gate).
