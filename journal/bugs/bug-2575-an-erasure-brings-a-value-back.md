# Bug 2575: an erasure could bring its value back

State: fixed

Found by: reading the archive, and then a test

**How it showed.** If `archive --delete` took a value after the first step of `erase`, and `unarchive` followed, the value was in the cluster when `erase` ended with 0. The test makes that row with a trigger.

**Cause.** The second pass over the table erased the row, but did not ask what had become of the value. It even finished the return.

**Fix.** If that pass finds a row that is not erased, or none, the command fails and says to run it again.

**Test.** `TestAnErasureFailsIfItsValueIsArchivedAndBroughtBackMeanwhile`.

**Cost.** An erasure beside an archive of the same key may need a second run.
