# Bug 1018: a pipelined request with a long head gets 413

State: fixed

Found by: a test of the clients from outside

**How it showed.** A head of 5 KiB that arrived together with the request before it was told "at most 64 KiB", 20 times of 20.

**Cause.** The connection's copy of a head began with each request, and lacked what the server had buffered by then.

**Fix.** The copy is the last 4 KiB since the end of a head, whichever request read them. All 20 are now answered.

**Test.** `TestALongHeadMayArriveWithTheRequestBeforeIt`.

**Cost.** Up to 4 KiB of each read of a body are copied, on connections that the crew does not serve.
