# Bug 1551: without a fourth live voter, one restart stops a shelf however long ago its region was lost

State: open

Found by: a test of the fix of [bug 33](bug-33-restart-after-a-lost-region.md) from outside

**How it shows.** Of three real proxies in three regions, one is killed and removed. The others serve on. Forty seconds later one of them restarts gracefully, and all 18 objects stay refused until its disk is confirmed.

**Cause.** The lost proxy keeps its place in each group, and no proxy is free to be a further voter. The same holds wherever one of two regions has a single proxy, or under `--replicas 3` memory is short.

**Why it is no bound.** Bug 33's second run needs the lost voter to acknowledge a write. Here the survivors have had time to commit that it no longer counts, and nobody listens to it.

**Options.** None was built. [Letting only the survivors count](survivors.md) is safe in the model, and after a removal nobody is left for it to shut out. It needs the new kind of change that [bug 1470](bug-1470-a-removed-voter-is-waited-for.md) needs.

**Test.** `TestOneRestartEndsByItselfLongAfterOneOfThreeProxiesWasRemoved` is expected to fail.
