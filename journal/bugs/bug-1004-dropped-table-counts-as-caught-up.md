# Bug 1004: a dropped table comes back nearly empty, and counts as caught up

State: fixed

Found by: a test of feeds and imports from outside

**How it showed.** After `DROP TABLE orders` the same command ended with 0, and the table had 1 of 11 objects.

**Cause.** The cursor was trusted without any sign that the table still had what the cursor stood for.

**Fix.** `T_cursor` counts the rows, in the transaction that changes them. At each connection the follower counts again: fewer rows, or a missing table, are a gap, and `--on-gap` says what follows. More rows are somebody else's, and are refused. A running follower counts again when a table's file changes, as at `TRUNCATE`. Recording the table's OID would miss `TRUNCATE` and `DELETE`, and would call a dump that has been restored a gap. A row that somebody edits in place is still not noticed.

**Test.** `TestATableThatHasLostRowsIsAGap` and `TestARunningFollowerNoticesThatItsTableIsEmptied`.

**Cost.** A count of the table at each connection. For each page, three short statements more, and one look-up in the index for each key. This was not timed.
