# Bug 314: one forgotten connection to an issuer kept a withdrawn key valid

State: fixed

Found by: a tester of the clients and connectors

**How it showed.** A firewall dropped the leader's idle connection to an issuer that speaks HTTP/2. A key that was then withdrawn was accepted for 16 minutes, and its successor refused.

**Cause.** In HTTP/2 a timeout ends only its stream, so each fetch went down the same dead connection.

**Fix.** Each fetch has its own connection.

**Test.** `TestAFetchDoesNotDependOnAnEarlierConnection`.

**Cost.** A TLS handshake for each fetch.
