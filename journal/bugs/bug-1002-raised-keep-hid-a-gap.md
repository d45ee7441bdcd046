# Bug 1002: a raised `--keep` hid a gap

State: fixed

Found by: a test of feeds from outside

**How it showed.** A mistake's first write aged out, and the operator raised `--keep`. A read from before it had no gap, and `revert` restored that bad value.

**Cause.** A keeper guessed from the feed's present limits whether it had dropped anything.

**Fix.** A keeper must show that all records before a start are older, by the record just before it or by the stream's horizon. Otherwise there is a gap. [The design](../feeds-as-safe-as-writes.md) explains horizons.

**Test.** `TestAStartAtSomeTimeHasAGapJustIfRecordsSinceAreGone` and `TestAStartAtSomeTimeHasAGapForARetiredShelfWhoseRecordsAreGone`.

**Cost.** An empty file for each stream. What 4fe11fcb has dropped is dated at the upgrade, so a start before that may get a needless gap.
