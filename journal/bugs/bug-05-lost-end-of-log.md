# Bug 5: a newest log that was deleted or cut short went unnoticed

State: fixed

Found by: the review at 52a7f88

**How it showed.** The newest log of each of three stopped proxies was deleted. All started without a word, and a seat that had been sold was free again.

**Cause.** Nothing outside the log said how long it was. Damage was found only by a record after it.

**Fix.** The store numbers its records. After each sync it writes the number to `store/synced`, the *witness*, and a start that finds fewer records
fails (`raftlog/count.go`). The witness is written only after the sync, so it never says too much, and neither a kill nor a power cut can stop a start.
The check runs on a read-only opening, so a log that was only moved away can be put back.

The witness is itself synced each second, and at a stop. So it takes a second fault to hide a lost end: the loss of the witness, or a power cut in that
second. The disk then counts as [an old one](../../docs/guarantees.md#old-disks), as any may after a restart. Syncing the witness with each commit would double every commit's wait.

**Tests.** `TestDamageThatNoPowerCutExplainsStopsTheStart`, `TestALogThatIsDeletedAfterAPowerCutIsMissed`, `TestAStartThatIsRefusedLeavesTheFilesAsTheyWere`, and
on real processes `TestDeletedLogsAreNoticedOrLoseNoWrite`. `TestNoPowerCutStopsTheStart` (over 1,000 cuts of a disk in memory) and `TestNoKillStopsTheStart` show that ordinary faults are not refused.
No real power was cut.

`TestALastWriteWithAHoleIsATornEnd` damaged the last write of a store that had been closed, and demanded a start, which is this bug. It now sets the witness back by one, as a real torn write leaves it.

**Cost.** One unsynced write for each commit (median 23 µs), one more sync a second, and a start reads the newest logs twice (not measured). The format has new
keys, which an older build calls corrupt. A copy of a running proxy's folder that is not a snapshot may now be refused.
