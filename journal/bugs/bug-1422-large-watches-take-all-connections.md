# Bug 1422: large watches take all of a browser's connections

State: open

**For users.** If a browser's watches do not fit into five streams, as with six of 260 keys, some keep turning stale, and requests wait half a second or more. Watch fewer keys in each, or put a balancer with HTTP/2 in front.

Found by: a test of browsers' watches from outside

**How it showed.** A page with one URL had six watches of 260 keys. Every other request then timed out. With 250 keys each, none did.

**Cause.** A watch is never split among streams of 512 keys, and nothing keeps the streams to five.

**Fix, in part.** A stream that may be the sixth sends a request. If that is held up for half a second, the stream ends, and the page's requests pass before its watches ask again.
A fixed limit of five streams would also have hit pages that use HTTP/2, which a page cannot detect.

**What is left.** The sixth stream's watches go back and forth between live and stale, although all keys would fit into five streams. For that a watch must read several streams, each with its own lease. That has not been tried.

**Tests.** `TestAPageWithSixStreamsCanStillRead`. `TestSixLargeWatchesLeaveAConnection` is expected to fail.
