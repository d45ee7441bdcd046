# Bug 1906: too many baskets of distant events leave almost none answered

State: open

Found by: [runs of a full centre](the-centre.md#when-the-centre-is-full)

**How it shows.** In the timed simulator, ten proxies with cores that are 25 times slower answer 78 to 96 of 100 such baskets a second. Offered 600, they answer 0 to 37 after three seconds, on six seeds.

**Cause.** The objects are too many for one thread, and too entangled for several. [the-centre.md](the-centre.md#when-the-centre-is-full) has five attempts. To refuse such baskets early has not been tried.

**Test.** `TestTooManyBasketsOfDistantEventsLeaveTheThroughputAsItWas` is expected to fail.
