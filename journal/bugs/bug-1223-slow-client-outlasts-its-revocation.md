# Bug 1223: a slow client's connection outlasted its token's revocation

State: fixed

Found by: a test of the fixes of rights and erasure

**How it showed.** A connection that had sent half a body, and one that did not read its answers, ended 8 s after the revocation, and not within two.

**Cause.** Each had a request under way, and so was left to its timeouts.

**Fix.** Such connections are looked at again every half second, and closed if they are then waiting for their clients. One whose operation or command is running still waits for the outcome.

**Test.** `TestARevokedTokensConnectionDoesNotWaitForASlowBody`.

**Cost.** Two atomic stores for each read or write of a socket. A revoked client that reads slowly may lose its last answer.
