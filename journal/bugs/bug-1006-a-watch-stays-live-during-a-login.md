# Bug 1006: a shared watch stayed live while its token was renewed

State: fixed

Found by: a test of the clients from outside

**How it showed.** Three watches, of which two shared a stream. The JWT expired, and the source took 8 s. One watch never said `stale`, though it lacked writes that were 8 s old.

**Cause.** That watch took the stream over, and got 401 with its keys live. The code that waits for a new token assumed that a 401 comes only before a stream, and counted no lease.

**Fix.** A watch says `stale` before it waits for a token, and reads a refusal's body under its lease. In Go and Python a 401 does come only before a stream.

**Test.** "all say stale while she logs in again" in `shared.test.ts`, in Chromium.

**Cost.** None.
