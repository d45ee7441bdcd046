# Bug 1173: a stream that was slow to begin showed old states as live

State: fixed

Found by: a review of what earlier fixes had left

**How it showed.** A watch leaves its request open for up to 12 s, and counts its lease from the answer's head. In a test, a proxy that was frozen for 8 s before it sent that head had its first state shown as live.

**Cause.** The client cannot tell whether the time was lost before the states were read or after, and assumed the first.

**Fix.** If the request took over 3 s, the keys stay stale until the first lease has run out, and a heartbeat brings a new one. Only a proxy that is in touch with the holder gives that.
Counting the lease from the request would make such a stream stale for good, and send its watcher to the back of the line again.

**The bound.** A watcher that counts no lease, or is frozen with its proxy and all their clocks, sees the same in the moment after the thaw as in the moment before the freeze. It must show a live key in the one, and so does in the other.

**Tests.** `TestAStreamThatWasSlowToBeginIsLiveOnlyUnderANewLease`, and its like in `lease.test.ts` and `test_watch.py`.

**Cost.** A watcher that has waited in line for over 3 s gets its states at once, but `live` 2 to 3 s later.
