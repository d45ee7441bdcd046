# Bug 1333: half of a first body keeps a revoked token's connection

State: open

**For users.** A revoked token's connection lasts up to 9 s if its first request has half a body. Nothing is served on it.

Found by: a test of the fix for bug 1223, from outside

**How it shows.** A new connection sends a head with a token, and half of a small body. The token is revoked. The connection lasts 8 s more, and then gets 408. Nothing is served.

**Cause.** fasthttp reads a small body before any handler runs. So the token has never been checked, and the connection is a stranger's, with the time that any stranger has.

**Options.** None was built. To look for the token in a stranger's unfinished request would parse each twice, and still miss a JWT that the proxy has not seen.
To close all slow strangers at each revocation would hit the innocent.
To check the token when fasthttp first waits for the body would cover all tokens, but puts a signature before the door, which was the cause of [bug 1012](bug-1012-overload-outlasts-its-cause.md).

**Test.** `TestARevokedTokensConnectionDoesNotWaitForItsFirstBody` is expected to fail.
