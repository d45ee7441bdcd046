# Bug 217: a restore never finished if its keys named a region whose proxies had gone before one had a shelf

State: fixed

Found by: a reading of the restore

**How it showed.** A region's only proxy died just after it had joined, and was removed. A restore of keys that name that region then waited, with the cluster closed.

**Cause.** A region's first open shelf creates its buckets, and a restore had them created only for regions that the atlas did not know. This one was known, and had never had a shelf.

**Fix.** When loading begins, the restore's shelf also becomes the creator for every known region that the keys name and that has none.

**Test.** `TestARestoreFinishesThoughARegionsOnlyProxyDiedBeforeItHadAShelf`.

**Cost.** None.
