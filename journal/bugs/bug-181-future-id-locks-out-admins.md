# Bug 181: one ID from the future could shut out all admins

State: fixed

Found by: a tester of the fixes of commands

**How it showed.** On real processes, one command had an ID dated a year ahead. After 256 more, most of the atlas's voters were paused for 1.6 s, and a command came meanwhile. From then on every command with the right time was refused as too old, also after a restart. With no fault, an ID that was a little ahead did the same for up to a minute.

**Cause.** The fix of [bug 12](bug-12-commands-run-again.md) forgot the oldest ID that was not over a minute ahead of the group's time. While that time was unknown, none counted as ahead.

**Fix.** The choice asks no clock. The atlas forgets the oldest ID whose date is not after `Atlas.Past`, or is among the earliest quarter. IDs from the future still get half of the memory, and while the time is in doubt they are counted from `Past`.
No command is carried out while most voters are silent. That also closes the same hole in the fix of [bug 61](bug-61-secret-overlap.md), which then counted a replaced secret's day from `Past` alone.

**Tests.** `TestForgettingACommandShutsOutNobodyWithTheRightTime`, `TestIDsFromTheFutureGetHalfTheMemoryThoughTheTimeMayBeTheirs`, `TestNoCommandIsCarriedOutWhileNothingBoundsTheTime`.

**Cost.** While the time is in doubt and `Past` is far behind it, commands after the 128th are refused until the time is known. If over 192 of the last 256 IDs are ahead, one of them is forgotten, and the right time is refused until its date: a minute at most. No format changed. Speed was not measured.
