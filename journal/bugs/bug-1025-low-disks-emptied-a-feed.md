# Bug 1025: low disks in turn emptied a feed

State: fixed

Found by: a test of disks from outside

**How it showed.** Each of six proxies had under 512 MiB free for 5 s, one at a time. None of 100 changes was left.

**Cause.** Records that were dropped for the disk's reserve counted as expired, and were never wanted back. Nobody asked whether another proxy had them.

**Fix.** They go only once most keepers have vouched for them, and are wanted back when there is room. If they cannot go and half the reserve is used, writes to fed keys are refused.

**Test.** `TestLowDisksInTurnLoseNoRecord` and `TestDisksThatAreAllLowRefuseWritesAndKeepTheRecords`. `TestAFullDiskGetsItsRoomBackFromTheOldest` had demanded the bug, and now demands the rule.

**Cost.** Where most of a shelf's disks are nearly full, a sale now stops where its history used to be lost.
