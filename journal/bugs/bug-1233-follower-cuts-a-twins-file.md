# Bug 1233: a follower cut another follower's file, and refused its own

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** The file of a second follower of the same feed was put in the first one's place, and lost 10 lines. A file that had been emptied under its follower, as by logrotate, was refused at the next start.

**Cause.** The fix of [bug 1180](bug-1180-follower-cuts-anothers-file.md) knew a file by how it began.

**Fix.** The cursor file has the 256 bytes before its position. The beginning counts only during a file's first page.

**Test.** `TestAFileIsKnownByTheLinesBeforeItsCursor`.
