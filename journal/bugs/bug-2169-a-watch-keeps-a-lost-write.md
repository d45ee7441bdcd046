# Bug 2169: a watch stays live with a write that old disks have lost

State: fixed

Found by: asking where else one version can have two values, after [bug 2162](bug-2162-a-watch-keeps-another-clusters-value.md)

**How it showed.** On six real proxies, a shelf's voters were put back on copies, and their disks confirmed. A read gave "free". A stream at the sixth proxy said `live` with "sold".

**Cause.** A proxy took any state that was not later than its copy for a proof that the copy was still the newest.

**Fix.** A state that was read after the copy came, and has a lower version or another value, marks the copy as undone. It then goes stale. A stale copy's reads bring the value, so that it can be compared.
An undone copy takes no new watchers or subscribers, and is dropped once the old ones have left, which our clients do after a few stale seconds.

We first only let it go stale. A client then came back faster than the copy was dropped, and stayed stale for good.
Replacing the copy in place lost: streams and their patches rest on versions that only grow.

**Test.** `TestAWatchIsNotLiveWithAWriteThatConfirmedDisksHaveLost`, `TestAStateThatItsShelfContradictsGoesStale`.

**Cost.** While a plain stream that never reconnects keeps an undone copy, its proxy refuses new watches of that key, until the key passes the lost version.
