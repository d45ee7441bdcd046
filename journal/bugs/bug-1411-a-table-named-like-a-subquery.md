# Bug 1411: no follower could keep a table named `deleted`

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** With a table named `deleted`, the follower ended with an error of SQL at its first change. With `c` it counted wrongly, and then refused its own rows.

**Cause.** Parts of the statement that applies changes had those names, and hid the table.

**Fix.** Their names have capitals, which no table's may.

**Test.** `TestATableMayBeNamedLikeAPartOfItsFollowersSQL`.
