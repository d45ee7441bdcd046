# Bug 236: reads of another region's unused names filled memory

State: fixed

Found by: a tester of the core

**How it showed.** A token that may only read asked for 16 unused names of another region, 500 times a second. Its proxy kept up to 96,700 stubs and went beyond `--memory`, and others' writes got 429.

**Cause.** The fix of [bug 41](bug-41-reads-fill-memory.md) sent each stub back in a parcel of its own, which stalled the lane. A stub that could not be sent was then left to the slow sweep.

**Fix.** The stubs of one tick share parcels. One that cannot be sent is tried again after a second.

**Test.** `TestStubsOfAnotherRegionGoBackAsFastAsTheyCome`. On real proxies the same flood now raises no pressure, and no write is refused.

**Cost.** None known.
