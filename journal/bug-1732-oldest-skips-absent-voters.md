# Bug 1732: a start from `oldest` skips a retired shelf whose voters are absent

State: open

Found by: a test of the fix of [bug 1660](bug-1660-oldest-skips-a-retired-shelf.md) from outside

**How it shows.** Among nine real proxies, a shelf retires, and its three voters are paused at once. A consumer starts from `oldest` 20 s later. After they return, it gets none of the shelf's 600 changes, and no gap.

**Cause.** `showsOldest` counts only the voters that are awaited, and absent ones are not.

**Why it is open.** No fix has been tried. Counting absent voters too should turn the skip into a gap.

**Test.** `TestAStartFromTheOldestDoesNotPassOverARetiredShelfsAbsentVoters` is expected to fail.
