# Bug 1543: a start while a shelf is out of reach gets a needless gap

State: open

Found by: a test of the feeds' fixes from outside

**How it shows.** A feed is older than its `--keep`. A consumer starts from `now` or a time while no keeper of some shelf answers. It then gets a `dropped` gap, though it has missed nothing.

**Cause.** Such a stream is [read from its first record](bug-1408-an-unplaced-start-replays-all.md), which is gone.

**Why it is open.** Only a keeper's horizon shows that all the dropped records came before the start, and an answer with records does not tell it. The page would have to place the stream again first. That has not been tried.

**Test.** `TestAStartWhileNoKeeperAnswersHasNoGapForEarlierChanges` is expected to fail.
