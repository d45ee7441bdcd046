# Bug 339: one forgotten connection to a collector stopped all traces

State: fixed

Found by: a tester of the fix of [bug 314](bug-314-a-dead-connection-keeps-a-key.md)

**How it showed.** A firewall dropped the connection to a collector that speaks HTTP/2. No trace arrived in the three minutes that were watched.

**Cause.** As in bug 314, a timeout ended only its stream.

**Fix.** An export that fails closes its connection.

**Test.** `TestAFailedExportDoesNotLeaveItsConnectionToTheNext`.

**Cost.** A handshake after each failed export.
