# Bug 1920: a test of the storefront raced a follow-up for the door

State: fixed

Found by: CI, which failed in `TestAPageWhoseJoinHasFailedSellsOnceItIsLiveAgain`

**How it showed.** The test's conditional write of the door was rejected, in 3 of 8 runs on four cores.

**Cause.** The test took visible seats for a sign that its shopper was admitted, but seats are drawn before that. In all 8 runs it read the door with `admitted` at 0, so the follow-up `admit` was still to write it. The rejection was right.

**Fix.** The test waits until the seats can be chosen. That is also stricter: the admission can no longer be what makes the page live again.

**Options.** Retrying the write would have hidden the race, and left the test passing for the wrong reason. Changes to browsers' watches were suspected first, and had no part in it.

**Test.** The same one passed 12 of 12 runs on those cores.

**Cost.** None. The product is unchanged.
