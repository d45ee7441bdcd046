# Bug 1404: a proxy that started with a wrong clock judged tokens by it

State: fixed

Found by: a test of the core from outside

**How it showed.** For up to half a second after a start or a join, expired tokens wrote at a proxy whose clock was slow, and live ones got 401 at one whose clock was fast.

**Cause.** A proxy catches up by pongs, but learned the time only from its groups' heartbeats, which come later.

**Fix.** Until it is told the time, it answers a token that can expire with 503. From version 3 pongs tell the time, so that it knows it once it has caught up, also if it has no replica.

Refusing every token meanwhile was simpler, but shelves that cannot tell the time must still take writes. The routes that end an outage are exempt: after a power cut no group has a leader, and so none has a time, until `confirm-disk` has run.

**Test.** `TestAProxyThatStartsWithAWrongClockKnowsTheTimeOnceItHasCaughtUp`, `TestATokenThatCanExpireWaitsForTheClustersTime`.

**Cost.** Nine bytes in a pong. At version 2, users get 503 for that half second, and for as long as a proxy has no replica.
