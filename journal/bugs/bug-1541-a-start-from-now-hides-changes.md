# Bug 1541: a start from `now` hid changes that slow clocks had dated

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** A shelf's clocks were 9 s slow, and it was out of reach as a consumer started. That got none of the 15 changes that were made next, and no gap.

**Cause.** The fix of [bug 1408](bug-1408-an-unplaced-start-replays-all.md) left out what was dated over 2 s before the start. A holder believes its clocks until they are 10 s slow.

**Fix.** The margin is the holder's tolerance, and 2 s more.

**What lost.** With a lower tolerance, the cluster's past would overrule right clocks after smaller jumps.

**Test.** `TestAStartWhileNoKeeperAnswersHidesNoChangeThatSlowClocksDate`.

**Cost.** Such a start brings 12 s of that shelf's earlier changes.
