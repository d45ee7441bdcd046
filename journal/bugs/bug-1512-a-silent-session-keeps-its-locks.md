# Bug 1512: a silent session kept a follower's table locked

State: fixed

Found by: a test of the fix of bug 1425

**How it showed.** A relay stopped passing bytes just before a commit, and kept both ends open. The follower connected again, and each new try timed out too.

**Cause.** PostgreSQL still had the old transaction, with its lock on `T_cursor`.

**Fix.** Each transaction sets `idle_in_transaction_session_timeout` to the step's patience. As a parameter of the connection, a pooler could refuse it.

**Test.** `TestASilentSessionDoesNotKeepAFollowersTableLocked`.

**Cost.** A statement more, which is sent together with `BEGIN`.
