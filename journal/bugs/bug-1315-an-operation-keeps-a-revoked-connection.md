# Bug 1315: a running operation kept a revoked token's connection

State: fixed

Found by: a test of permissions from outside

**How it showed.** A token was revoked while one of its writes was under way. That connection stayed open until the write had its outcome or timed out, where others ended within 2 s.

**Cause.** The connection was spared so that the write's caller would learn its outcome.

**Fix.** A request under way has one second, whatever it waits for. The atlas is looked at twice a second. This replaces the rule of [bug 1223](bug-1223-slow-client-outlasts-its-revocation.md).

**Test.** `TestARevokedTokensConnectionDoesNotOutlastASlowOperation`.

**Cost.** The caller of a slower write or command is not told its outcome, and cannot retry with that token. Only a request that itself revokes a token is spared, so an admin who revokes her own hears the confirmation.
