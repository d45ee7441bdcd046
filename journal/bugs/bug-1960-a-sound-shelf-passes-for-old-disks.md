# Bug 1960: a sound shelf that had waited for old disks passed for one of them

State: fixed

Found by: a tester of the fix of [bug 1801](bug-1801-a-newer-disk-brings-a-second-copy.md). No release had it.

**How it showed.** On nine real proxies with 3 replicas, in 3 runs of 4. Writes pulled objects to a shelf, and all proxies were killed. That shelf's voters were started on copies, and then on their own disks again, as the status advises.
A shelf that had given it an object then stayed stopped with `old_disks`, though it had lost nothing, and the status advised `fletch recover`. Without the copies, or before that fix, all shelves served.

**Cause.** The waiting voters compared the other's lanes with what they had applied. A disk's commit index lags behind its log, and only a leader applies the rest.
By the code, a sealed shelf also passed for one that had lost a take, if its giver had retrieved a parcel.

**Fix.** They also count the moves in the entries that a witness knows to have committed. A sealed shelf lacks no take. Four runs of four then passed.

**What lost.** To count the whole log. An entry that never committed may have the number of a later parcel, which is then really lacked.

**Test.** `TestAShelfThatWaitedForOldDisksIsNotTakenForOneOfThem`. Lanes are no longer compared: see [marks in the logs](../logged-marks.md).

**Cost.** None is known. By the code, the status is still wrong if the crash also took every mark of that move's commit. A restart of the voter with the longest log ends that.
