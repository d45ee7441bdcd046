# Bug 352: after a fork, the Python client returned other keys' values

State: fixed

Found by: a review among other people's programs

**How it showed.** Four forked workers each read their own key. 57 to 71 of 80 reads gave another's value, without an error.

**Cause.** Parent and children shared the idle connections. A child also inherited locks that other threads held, and a wait for a token that no thread of its own was fetching. Its `close` of a watch shut down the parent's socket.

**Options.** `os.register_at_fork` misses a server that forks in C, as uWSGI does. The process ID alone can come round again in a grandchild. The client compares both.

**Fix.** All that has a socket or a lock is made anew in each process. A watch raises an error in a child, since two processes cannot both continue one sequence of events. IDs come from `os.urandom`, and were never at risk.

**Tests.** `test_fork.py`.

**Cost.** One `getpid` for each operation. A child asks the token source again.
