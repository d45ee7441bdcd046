# Bug 1194: a log that has lost its end passes for an old disk

State: fixed

Found by: a test of old disks from outside

**How it shows.** A log loses its last synced writes, and `store/synced` is lost too, or was a second behind when the power failed. The proxy starts without an error.
Its replicas are unsure, as after any start, so the other voters and the witnesses outvote it. A write is lost only under [the bound on old disks](../../docs/guarantees.md#old-disks).

**Cause.** Only that file tells a synced end that was lost from a last write that a power cut tore. A file that is missing or damaged says nothing.

**Fix.** A record counts only once that file is synced too. A log that has records does not open without a legible file, and is left as it is.
No kill or power cut leads there, since the file is synced before the first record.
If both files go back together, that is an old disk, and nothing on it can show that.

**An option that lost.** To sync both files at once. After a power cut the count could then be ahead of a torn record, and stop a sound start.

**Tests.** `TestALogThatLostItsEndStopsTheStartThoughItsCountIsLostToo`, `TestALogThatLostItsEndStopsTheStartThoughThePowerFailedAtOnce`.

**Cost.** Each write to the log takes two syncs in a row. The second took 0.5 ms on our machine. A proxy that loses only `store/synced` must join again with an empty folder.
