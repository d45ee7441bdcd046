# Bug 189: a request that was kept open outlived its token's revocation

State: fixed

Found by: a tester of the fixes of tokens

**How it showed.** A thief sent the head of a chunked transaction. Its token was revoked, and 8 s later he sent a body of his choice, which read and wrote keys.

**Cause.** A token was judged at the head, and the body could then take up to 10 s.

**Fix.** Once a chunked or large body has come, the proxy checks its atlas's freshness and the token again, and takes a user's rules anew. A small body with a length arrives before the first check.
A request that waits at the door with its whole body is not judged again: it was fixed before the revocation was confirmed.

**Test.** `TestATokenIsJudgedAgainOnceItsBodyHasCome`.

**Cost.** One more look-up for each such body. Not measured. An upload gets 401 if its token expires on the way.
