# Bug 1151: a cluster that is restored after a recovery refuses bare IDs on all keys

State: open

**For users.** A cluster that is restored from a backup of a recovered one refuses operation IDs without an epoch, on all keys. Use Fletch's clients, or append the epoch.

Found by: a review of the known limits

**How it shows.** A cluster recovers a shelf, and is backed up. In the restored cluster a new ID without an epoch gets 410 on any key, also on one that the recovery never touched.
Nothing runs twice, and nothing is lost. Fletch's clients send the epoch, and so do not meet it.

**Cause.** A backup has one epoch for all its keys. On recovered keys and in rebuilt buckets [the refusal cannot be avoided](../what-a-recovery-cannot-know.md), but on the others it can.

**A fix, which is not built.** A backup would need a mark on each recovered key, the stubs of the deleted ones, and the list of rebuilt buckets. A restore would need new kinds of log entries to put those back.
To go by dates on all keys was tried before, and [ran an ID twice](../epochs.md#how-far-the-refusal-reaches).

A list of the buckets that have any recovered key would fit into the atlas, and pass the test. It would mend next to nothing, since a real shelf has objects in nearly all buckets. It was not built either.

**Test.** `TestABareIDRunsOnAnUntouchedKeyAfterARecoveryAndARestore`, an expected failure.
