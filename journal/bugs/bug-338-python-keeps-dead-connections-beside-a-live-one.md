# Bug 338: the Python client kept its dead connections while one other lived

State: fixed

Found by: a tester of the fix of [bug 323](bug-323-python-keeps-dead-connections.md)

**How it showed.** A firewall forgot only the idle connections. Three threads of four waited 12 to 30 s again and again.

**Cause.** The answers on the live connection showed that the proxy was not silent, so the idle ones were kept.

**Fix.** A connection that has been idle for 30 s is not used again.

**Test.** `test_a_connection_that_was_long_idle_is_not_used`, in `clients/python/tests/test_retry.py`.

**Cost.** A new connection after 30 s without a request.
