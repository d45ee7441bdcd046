# Bug 1442: an old folder silenced a salvage's warnings

State: fixed

Found by: a test of the operator's tools from outside

**How it showed.** One proxy of nine died, and its replicas were rebuilt. Then 300 keys were written, and the cluster was lost. A salvage of two current folders warned of a shelf without a replica, and of blank buckets.
With the dead proxy's folder as well it warned of neither, though 13 to 53 keys were missing and in no list.

**Cause.** Any replica counted as its shelf's, however old. Its buckets counted as copies, and knew nothing of the newer names.

**Fix.** A folder's atlas shows when it stopped. A shelf that is in no folder with the newest atlas is reported in `outdated_shelves`. Its objects are salvaged as before.
Asking whether the folder's proxy was still a voter would miss an old copy of a voter's disk, and a dead voter that was never replaced.

**Test.** `TestAFolderThatStoppedEarlyHidesNoLossFromASalvage`.

**Cost.** A shelf is named needlessly if it has had no write since. If all folders stopped together, nothing in them shows how long the rest of the cluster went on.
