# Bug 1431: sharing a stream spends a user's rate on her absent keys

State: open

Found by: a test of browsers' watches from outside

**How it showed.** A page watched 14 absent keys, and every 3 s began a short watch of one more. The first was stale for 22 of 45 s, and 4 of 14 reads were refused. Without sharing, neither happened.

**Cause.** A watch that joins ends the shared stream, and each absent key then counts as five requests.

**What a fix needs.** A proxy should not charge for a key that the same user at once watches again. That has not been tried.

**Test.** `TestANewWatchEndsNoStreamOfOtherAbsentKeys` shows the client's part.
