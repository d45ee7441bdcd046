# Bug 2610: after a header block with wrong padding, a trunk's request can get another's token

State: fixed

Found by: reading the code, before any release had it

**How it showed.** In a test, a request that was sent with Bob's token was passed on with Ann's. It takes a sender whose framing is broken.

**Cause.** The framer calls too much padding an error of the stream, and does not decode the block. The sender's table of headers then has an entry that the proxy's lacks.

**Fix.** Such an error ends the connection. So does a window that is widened by 0.

**Test.** `TestAHeaderBlockThatIsSkippedEndsTheConnection`.
