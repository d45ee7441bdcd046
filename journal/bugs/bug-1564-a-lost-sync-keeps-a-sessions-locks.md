# Bug 1564: a session that goes silent before a Sync keeps a follower's table locked

State: fixed

Found by: a test of the fix of [bug 1512](bug-1512-a-silent-session-keeps-its-locks.md) from outside

**How it shows.** A relay passes all but the last five bytes of a statement, and keeps both ends open. After 130 s the follower's new session still waits for the old one's lock. If 40 bytes are lost, it goes on after a minute.

**Cause.** Those five bytes are the protocol's Sync. Until it comes, PostgreSQL counts the session as active, so `idle_in_transaction_session_timeout` does not run.

**Fix.** Each transaction shows its table and its patience in a shared advisory lock. A new session first ends those of its table and user that have outlived their patience.

**What lost.** `transaction_timeout` needs PostgreSQL 17. A remembered process ID would not outlast the follower, and means nothing behind a pooler.

**Test.** `TestASessionThatLosesASyncDoesNotKeepAFollowersTableLocked`.

**Cost.** One more transaction for each connection. A user who may not call `pg_terminate_backend` waits as before.
