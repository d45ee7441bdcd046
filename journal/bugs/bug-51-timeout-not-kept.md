# Bug 51: `Fletch-Timeout` was not kept

State: fixed

Found by: the review at 52a7f88

**How it showed.** A request with 200 ms waited 5 s at the door, 3 s for an issuer's key, or 10 s for its own body. In a flood, refusals came up to 37 s late.

**Cause.** The door had no timer, and told only ten overdue waiters in a poll. Reading a body kept no time. The timeout was parsed after the token.

**Fix.** Each waiter at the door has a timer, and all who are overdue are told. A refusal by timer earns no credit with the throttle. A request that a late poll lets in after half its time is refused.
The time in which a request arrives counts, and a late body gets 408. The wait for a key ends at half the timeout with 503, since 401 would blame a token that may be good.

A wait for the throttle ends with the timeout too, once the head has been read: with 429, or 408 for a body. What it owed stays owed.
New connections have [a share of their own](../admitting-a-crowd.md), so a crowd of them no longer delays any request on an open one, unless the proxy has a single core.

**The bound.** A timeout is in its request's head, so nothing can keep it before that has been read, and under TLS not before the handshake. To do those without waiting would give every flood a way round the throttle,
which is [bug 25](bug-25-strangers-take-the-processor.md) again. So `Fletch-Timeout` counts from when the proxy reads the request. It reads at once on a connection whose last request was an operation.

**Tests.** `TestALongRoundKeepsNobodyAtTheDoorPastHerTimeout`, `TestAFloodHoldsNoRefusalBackPastItsTimeout`, `TestTheTimeInWhichABodyArrivesCountsAgainstTheTimeout`, `TestASmallBodyThatStallsEndsWithItsTimeout` and `TestTheWaitForAnIssuersKeyCountsAgainstTheTimeout`.
`TestAWaitForTheThrottleEndsWithTheTimeout` and `TestACrowdOfNewConnectionsDelaysNoRequestOnAnOpenOne` are for the throttle.

**Cost.** One more refusal for each connection in 10 s of overload. A slow upload needs a timeout to match.
