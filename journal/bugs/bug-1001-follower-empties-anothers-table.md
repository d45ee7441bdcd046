# Bug 1001: a follower empties a table that is not its own

State: fixed

Found by: a test of feeds and imports from outside

**How it showed.** A database had its own `orders_deleted`. `fletch feed follow orders` emptied it, printed nothing, and ended with 0.

**Cause.** `CREATE TABLE IF NOT EXISTS` adopted any table with a side table's name. Only `T` was checked.

**Fix.** `T_cursor` is the record of whose the tables are. It is made in one transaction with the side tables, so a side table that exists without it is refused, and so is any of the four that lacks its columns. A comment on each table was the other option. It needs the follower to own a table that a user may have made for it, and existing followers have none.

**Test.** `TestAFollowerLeavesOthersTablesAlone`.

**Cost.** Four look-ups in the catalogue at each connection. To start afresh, one must drop all four tables, or only `T`.
