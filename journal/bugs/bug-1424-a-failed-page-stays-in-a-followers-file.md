# Bug 1424: a failed page stayed in a follower's file

State: fixed

Found by: a test of followers from outside

**How it showed.** A follower ended because its file could not grow. The file was moved away, as the manual says. It ended in half a line, and the next file repeated 134 of its changes.

**Cause.** A page without a saved cursor was cut off only at the next start.

**Fix.** It is cut off when it fails. A follower that is killed cannot do that, so its file is still whole only after its next start ([bug 1661](bug-1661-a-killed-followers-file-is-moved.md)).

**Test.** `TestAPageWhoseCursorIsNotSavedLeavesTheFile`.

**Cost.** None.
