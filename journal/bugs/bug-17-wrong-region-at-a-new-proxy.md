# Bug 17: a call at a new proxy was told the wrong `ctx.region`

State: fixed
Found by: the review at 52a7f88

**How it showed.** A proxy joined in Tokyo while a hub was paused. Its first call was told "seoul", and stored that.

**Cause.** The holder's atlas did not have the origin yet, and `RegionOf` takes an unknown proxy for a neighbour. Its other uses only steer placement and timing.

**Fix.** A call waits until its holder knows its origin, as it does while the time is unknown.

**Tests.** `TestACallIsToldItsClientsRegionByAHolderWithAnOldAtlas`, and on real processes `TestACallAtANewProxyIsToldItsRegionThoughAHubIsPaused`.

**Cost.** A new proxy's first calls may wait for the atlas to spread, which takes under a second without a fault.
