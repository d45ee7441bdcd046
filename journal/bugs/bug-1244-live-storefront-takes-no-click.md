# Bug 1244: a storefront says "Live", and takes no click

State: fixed

Found by: a test of other fixes from outside

**How it showed.** Her `join` took effect, and its answers were lost. The page was soon live again, but asked to be reloaded at each click. It came with the fix of bug 1072.

**Cause.** The page took any failure for the end of its watch.

**Fix.** News from the watch ends that state.

**Test.** `TestAPageWhoseJoinHasFailedSellsOnceItIsLiveAgain`.

**Cost.** None.
