# Bug 1252: an admin whose clock was 8 s fast was refused for hours

State: fixed

Found by: a test of the fixes for clocks and clients, on real processes

**How it showed.** 600 commands ran while clocks were nine hours ahead. After the repair, commands that were dated 8 s or 30 s ahead were refused.

**Cause.** Dates from the future share half of the atlas's memory, and since [bug 1080](bug-1080-a-fast-job-shuts-out-admins.md) the future begins after 5 s. Those that are hours ahead keep that half for hours.

**Fix.** Dates within a minute always get an eighth of the memory. Over a quarter is still left for the present, so a full memory has dates that it can forget.

**Test.** `TestCommandsFromTheFarFutureLeaveRoomForAClockThatIsALittleFast`.

**Cost.** None.
