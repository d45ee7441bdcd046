# Bug 1543: a start while a shelf is out of reach gets a needless gap

State: fixed

Found by: a test of the feeds' fixes from outside

**How it shows.** A feed is older than its `--keep`. A consumer starts from `now` or a time while no keeper of some shelf answers. It then gets a `dropped` gap, though it has missed nothing.

**Cause.** Such a stream is [read from its first record](bug-1408-an-unplaced-start-replays-all.md), which is gone.

**Fix.** A page that finds such a stream's records gone asks its keepers again where to start. It has a gap only if none shows that those records came before.

**Test.** `TestAStartWhileNoKeeperAnswersHasNoGapForEarlierChanges`, and `TestAStartWhileNoKeeperAnswersHasAGapForLaterChanges`.

**Cost.** One more round of questions in that page.
