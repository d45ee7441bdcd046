# Bug 270: a client never got past six silent proxies

State: fixed

Found by: an attempt at [bug 252](bug-252-copies-share-a-slow-link.md)

**How it showed.** With six silent proxies first in its URLs, a put timed out, and the seventh proxy was never asked.

**Cause.** Three attempts are open at once, and a silent proxy holds one for 12 s. A failed proxy is avoided for only 5 s.
So when the second three had failed, the first three were chosen again.

**Fix.** In all three clients, an operation tries every proxy once before it tries any twice. The exception is the preferred one, which gave it a turn or holds its object.
[Bug 280](bug-280-clients-circle-among-silent-proxies.md) has since replaced that rule.

**Test.** `TestAWriteGetsPastSixSilentProxies`, and its likes in TypeScript and Python.

**Cost.** An operation may try a proxy that others have just found silent before it returns to one that failed it. Every three silent proxies still cost 12 s.
