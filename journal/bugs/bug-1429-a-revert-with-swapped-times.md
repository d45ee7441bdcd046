# Bug 1429: a revert with its times swapped ended with 0

State: fixed

Found by: a test of the clients from outside

**How it showed.** `--until` was before `--since`. Nothing was reverted, and the bad price stayed.

**Cause.** An empty span matched no change, which is no error.

**Fix.** It is refused.

**Test.** `TestBadCodeIsRevertedAndLaterChangesStay`.

**Cost.** None.
