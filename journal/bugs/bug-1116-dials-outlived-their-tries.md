# Bug 1116: an endpoint that was well again got no message for a minute

State: fixed

Found by: a test of messages from outside

**How it showed.** An endpoint answered no SYN for 75 s. Afterwards even a new message took 60 s to reach it.

**Cause.** `net/http` lets a dial outlive its request. Ours had no timeout, so they filled `MaxConnsPerHost` until the kernel gave up.

**Fix.** A dial has the timeout of a try. The new message of the same run came after 0.1 s.

**Test.** `TestDialsThatGotNoAnswerDoNotKeepAnEndpointsConnections`.

**Cost.** None.
