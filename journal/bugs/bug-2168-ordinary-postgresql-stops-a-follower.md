# Bug 2168: ordinary uses of PostgreSQL stop a follower

State: fixed

Found by: trying an index, PgBouncer 1.18 and a switchover, on real processes

**How it showed.** With an index on `value::jsonb`, one value with `\u0000` ended every start, and no key was named. Behind PgBouncer in transaction mode, every start but the first ended with 42P05. After a switchover, a follower with two hosts kept asking the standby.

**Cause.** A page is one statement, and PostgreSQL does not say which row failed. pgx names its statements, and takes the first host that answers.

**Fix.** After such an error the follower tries the rows one by one, in a transaction that it rolls back, and names the key. The manual has an index that takes `\u0000`. Statements have no names, and a host must take writes.
Skipping the row lost, since the table would then differ from the cluster.

**Test.** `TestAValueThatAnIndexRefusesIsNamed`, `TestAFollowerNeedsNoNamedStatements`, `TestAFollowerPassesOverAServerThatTakesNoWrites`.

**Cost.** PostgreSQL plans each statement anew, a few times for each page.
