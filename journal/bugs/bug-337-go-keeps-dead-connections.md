# Bug 337: with one URL, the Go client failed for 150 s after its idle connections were forgotten

State: fixed

Found by: a tester of the fix of [bug 323](bug-323-python-keeps-dead-connections.md)

**How it showed.** A firewall dropped 50 idle connections. Five writes in a row ended as unknown, while a new client worked.

**Cause.** Each attempt took another dead connection, until TCP gave them up.

**Fix.** An idle connection is kept for 30 s, where it was five minutes. So such a fault costs 30 s at most. A `Transport` of the caller is left as it is.

**Test.** `TestIdleConnectionsThatWereForgottenFailOneCallAtMost`.

**Cost.** A new connection after 30 s without a request.
