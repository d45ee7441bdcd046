# Bug 1319: an index over several regions serves one object for each fetch

State: open

**For users.** Calls queue for seconds if `ctx.need` leads each through one index to a new object in another region. Keep an index's objects in one region.

Found by: a simulated sale

**How it shows.** Sixty calls at once each take the next object of an index, by `ctx.need`. The objects are in three regions in turn. The last call ends after 6.2 s.

**Cause.** A call learns its object only once the one before it has changed the index, so the fetches come one after another. [No place is near them all](../found-keys.md#an-index-that-left-its-blocks).

**Options.** Moving the index helps only if its objects are in one region. Fetching ahead has not been tried.

**Test.** `TestCallsThroughAnIndexOfScatteredObjectsDoNotWaitForEachOthersFetches` is expected to fail.
