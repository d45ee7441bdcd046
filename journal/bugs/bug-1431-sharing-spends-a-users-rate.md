# Bug 1431: sharing a stream spends a user's rate on her absent keys

State: fixed

Found by: a test of browsers' watches from outside

**How it showed.** A page watched 14 absent keys, and every 3 s began a short watch of one more. The first was stale for 22 of 45 s, and 4 of 14 reads were refused. Without sharing, neither happened.

**Cause.** A watch that joins ends the shared stream, and each absent key then counts as five requests.

**Fix.** Those five requests pay for the five seconds for which the key's feeds linger. A proxy now remembers until when a user has paid for a key, and charges her only for the time beyond that.

A stream of its own for each watch with absent keys would help only until the browser's connections ran out.

**Tests.** `TestAUserWhoWatchesAbsentKeysAgainPaysOnceForTheirLingering` and `TestShortStreamsPayForAllTheTimeThatTheirKeyLingers`.
Before real proxies, such a page got 429 eighteen times in 30 s, and its first watch went stale three times. Now neither happens.

**Cost.** Up to 16,384 entries in a proxy's memory. Keys beyond those are charged as before.
