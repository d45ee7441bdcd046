# Bug 247: a write ignored `Content-Range`

State: fixed

Found by: a tester of the clients

**How it showed.** A put of `12` with `Content-Range: bytes 0-1/400` got 200, and the part replaced the whole value.

**Cause.** Nobody looked at that header. RFC 9110 demands 400 of a server that has no partial put.

**Fix.** Every write that has it gets 400.

**Test.** `TestAPartOfABodyIsNotTakenForTheWhole`.

**Cost.** None.
