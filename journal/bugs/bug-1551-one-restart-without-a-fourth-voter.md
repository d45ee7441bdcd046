# Bug 1551: without a fourth live voter, one restart stopped a shelf however long ago its region was removed

State: fixed

Found by: a test of the fix of [bug 33](bug-33-restart-after-a-lost-region.md) from outside

**How it showed.** Of three real proxies in three regions, one was killed and removed. The others served on. Forty seconds later one of them restarted gracefully, and all 18 objects stayed refused until its disk was confirmed.

**Cause.** The lost proxy keeps its place in each group, and no proxy is free to be a further voter. The same holds wherever one of two regions has a single proxy, or under `--replicas 3` memory is short.

**Fix.** That of [bug 1470](bug-1470-a-removed-voter-is-waited-for.md), at the same cost. It begins only with the removal: to do without a voter that may return [trades this outage for another](../survivors.md).

**Test.** `TestOneRestartEndsByItselfLongAfterOneOfThreeProxiesWasRemoved`. On real processes, all clients were served again 1.5 s after the start.
