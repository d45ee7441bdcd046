# Bug 237: a region was "still starting" for ever

State: fixed

Found by: a tester of the operator's tools

**How it showed.** A new region's only proxy was drained or removed before its first shelf had opened. Every key of that region got 503, though the status had settled.

**Cause.** Only a shelf of the region could create its buckets. [Bug 217](bug-217-restore-into-a-region-without-buckets.md) had mended that for a restore alone.

**Fix.** Any open shelf creates them, once all of the region's proxies are removed.

**Test.** `TestKeysOfARegionWorkThoughItsOnlyProxyWentBeforeItHadAShelf`.

**Cost.** None.
