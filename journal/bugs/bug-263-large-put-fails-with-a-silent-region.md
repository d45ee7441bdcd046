# Bug 263: with a silent region first in its URLs, a write of over 8 KiB timed out

State: fixed

Found by: a tester of the fixes of the clients

**How it showed.** With the first five proxies paused, a put of 8,000 bytes took 14 s, and one of 9,000 was unknown after 30 s.

**Cause.** The fix of [bug 252](bug-252-copies-share-a-slow-link.md) took silence for a slow link, and then waited 12 s for each further proxy.

**Fix.** That fix is undone in all three clients.

**Test.** `TestALargeWriteGetsPastASilentRegion`, and its likes in `clients/typescript/test/slowlink.test.ts` and `clients/python/tests/test_large.py`.
`TestALargeWriteGetsPastARegionThatOnlySeemsHealthy` has proxies that still answer `/healthz`.

**Cost.** Bug 252 is open again.
