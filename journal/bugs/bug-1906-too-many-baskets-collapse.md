# Bug 1906: too many baskets of distant events leave almost none answered

State: fixed

Found by: [runs of a full centre](../the-centre.md#when-the-centre-is-full)

**How it shows.** In the timed simulator, ten proxies with cores that are 25 times slower answer 78 to 96 of 100 such baskets a second. Offered 600, they answer 0 to 37 after three seconds, on six seeds.

**Cause.** The simulator. Its slowdown also slowed the clock by which a call counts as costly, so every ordinary checkout was deferred.
We had blamed objects that are too many for one thread, and too entangled for several.

**Fix.** That clock leaves the slowdown out. The same proxies then answer 521 of 600 a second, and 561 of 1,200.
The centre's one thread is still a limit, and [the-centre.md](../the-centre.md#when-the-centre-is-full) has five attempts to lift it.

**Test.** `TestTooManyBasketsOfDistantEventsLeaveTheThroughputAsItWas` keeps its load and its limit. It now also doubles the excess, and demands nine tenths of the answers before that.
