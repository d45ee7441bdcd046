# Bug 1232: a running follower missed deleted rows

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** After `DELETE FROM`, a table had 19 of 25 rows and a fresh `caught_up_at`. `DROP TABLE` ended the follower.

**Cause.** The fix of [bug 1004](bug-1004-dropped-table-counts-as-caught-up.md) counted again only if a table's file had changed, and took a missing table for a final error.

**Fix.** It also counts every 5 s, or after a hundred times as long as the last count took. A missing table makes it connect again, and so find the gap.

**Test.** `TestARunningFollowerTakesADeleteOrADropForAGap`.

**Cost.** Up to 1% of the follower's time in PostgreSQL.
