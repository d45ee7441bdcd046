# Bug 1045: a salvage that was restored at cluster version 1 refused every write

State: fixed

Found by: a test of backups, restores and upgrades, on real processes

**How it showed.** The restore ended with 0. Every write then got 410, and the first release could no longer read the atlas.

**Cause.** A salvage shuts out the old cluster's IDs by an epoch, which takes version 2. But it named the old cluster's version.

**Fix.** A salvage is of version 2 at least. For those that exist already, the command asks for that version if there is an epoch, and the atlas takes no epoch at version 1. The refusal comes before the cluster is closed.

**Test.** `TestASalvageIsOfAVersionThatHasEpochs`.

**Cost.** A salvage cannot be restored into a cluster of the first release. To drop the epoch there would let an ID run twice.
