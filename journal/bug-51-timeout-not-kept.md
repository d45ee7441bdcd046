# Bug 51: `Fletch-Timeout` was not kept

Known issue: While a proxy is flooded, a request that waits for its turn at the throttle may be answered after its `Fletch-Timeout`. That concerns the first request of a connection, large bodies, and requests that are no operations.

State: open

Found by: the review at 52a7f88

**How it showed.** A request with 200 ms waited 5 s at the door, 3 s for an issuer's key, or 10 s for its own body. In a flood, refusals came up to 37 s late.

**Cause.** The door had no timer, and told only ten overdue waiters in a poll. Reading a body kept no time. The timeout was parsed after the token.

**Fix.** Each waiter at the door has a timer, and all who are overdue are told. A refusal by timer earns no credit with the throttle. A request that a late poll lets in after half its time is refused.
The time in which a request arrives counts, and a late body gets 408. The wait for a key ends at half the timeout with 503, since 401 would blame a token that may be good.

**What is open.** A wait for the throttle has no timer. It comes before the head is parsed, so the timeout is not known yet. To parse and refuse without paying would give every flood a way round the throttle, which is [bug 25](bug-25-strangers-take-the-processor.md) again.
An ordinary operation on a connection that has made one before does not wait there.

**Tests.** `TestALongRoundKeepsNobodyAtTheDoorPastHerTimeout`, `TestAFloodHoldsNoRefusalBackPastItsTimeout`, `TestTheTimeInWhichABodyArrivesCountsAgainstTheTimeout`, `TestASmallBodyThatStallsEndsWithItsTimeout` and `TestTheWaitForAnIssuersKeyCountsAgainstTheTimeout`.
`TestAWaitForTheThrottleEndsWithTheTimeout` is expected to fail.

**Cost.** One more refusal for each connection in 10 s of overload. A slow upload needs a timeout to match.
