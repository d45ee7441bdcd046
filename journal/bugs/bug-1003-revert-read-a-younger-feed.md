# Bug 1003: `revert` read a feed that was younger than `--since`

State: fixed

Found by: a test of feeds from outside

**How it showed.** A second feed with a longer `--keep` was created amid a mistake. `revert` read that one, restored a bad value, missed a key, and ended with 0.

**Cause.** Nothing recorded when a feed began, and the command chose by `--keep` alone.

**Fix.** At version 3 the atlas has the time at which every shelf had the feed. An older feed reaches back as far as its records show. An earlier start gets a gap.
`revert` and `history` read the feeds in turn until one is whole, and all of them without `--since`. `revert --operation` fails if no feed has that operation.

**Test.** `TestAStartFromBeforeItsFeedHasAGap`, `TestAFeedWithoutABirthReachesBackAsFarAsItsRecordsShow` and `TestARevertGoesOnlyByAWholeHistory`.

**Cost.** `revert --since 1h` is refused on a feed that is ten minutes old. `TestBadCodeIsRevertedAndLaterChangesStay` and the audit's `revert` did just that, and now name a time after the feed's creation.
Creating a feed takes one more version of the atlas.
