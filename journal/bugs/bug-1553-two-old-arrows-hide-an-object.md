# Bug 1553: two old arrows hide a healthy object for as long as its bucket is stranded

State: fixed

Found by: a test of the fix of [bug 1308](bug-1308-a-first-write-to-a-stranded-shelf-is-unknown.md) from outside

**How it showed.** Under load, a few requests in each outage got their 503 only after their whole timeout. So Sydney read 60 objects in Tokyo, which then moved to Frankfurt and on to Osaka. Frankfurt's shelf was cut off.
On each of three tries Sydney refused 29 of those healthy objects, nearly all after the whole timeout.

**Cause.** Sydney's arrow led to Tokyo, and Tokyo's to the stranded shelf. That warning sent every later try by way of the key's bucket, which was stranded too.
But Sydney's own arrow still led to a shelf that serves, so it took those tries for mere precautions. It neither warned them nor sought the object.

**Fix.** Such a warning shows that the origin's arrow is old. If the bucket is stranded, the origin forgets the arrow, and seeks the object like any that it knows nothing of.

**Test.** `TestARequestAlongTwoOldArrowsIsWarnedOfItsStrandedBucket`.

**Cost.** One search for each such object.
