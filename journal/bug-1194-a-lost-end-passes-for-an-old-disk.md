# Bug 1194: a log that has lost its end passes for an old disk

State: open

Found by: a test of old disks from outside

**How it shows.** A log loses its last synced writes, and `store/synced` is lost too, or was a second behind when the power failed. The proxy starts without an error.
Its replicas are unsure, as after any start, so the other voters and the witnesses outvote it. A write is lost only under [the bound on old disks](../docs/guarantees.md#old-disks).

**Cause.** Only that file tells a synced end that was lost from a last write that a power cut tore. A file that is missing or damaged says nothing.

**Options.** None has been built.
- Sync the file before each commit counts. That is a second sync in every commit.
- Refuse a log that has records and no such file. That also stops a proxy whose log is whole.

If both files go back together, nothing on the disk can show it.

**Test.** `TestALogThatLostItsEndStopsTheStartThoughItsCountIsLostToo` is expected to fail.
