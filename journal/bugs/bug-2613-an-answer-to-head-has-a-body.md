# Bug 2613: over HTTP/2, the answer to HEAD has a body

State: fixed

Found by: trying curl, before any release had it

**How it showed.** `curl -I --http2-prior-knowledge` reported a protocol error, and not the 421 that names the remedy.

**Cause.** A trunk sent every answer's body.

**Fix.** It leaves that out for HEAD.

**Test.** `TestTheAnswerToHEADHasNoBody`.
