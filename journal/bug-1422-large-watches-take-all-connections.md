# Bug 1422: large watches take all of a browser's connections

State: open

Found by: a test of browsers' watches from outside

**How it showed.** A page with one URL had six watches of 260 keys. Every other request then timed out. With 250 keys each, none did.

**Cause.** A watch is never split among streams of 512 keys, and nothing keeps the streams to five.

**What a fix needs.** A watch must read several streams, each with its own lease, or a stream must take more keys. Neither has been tried.

**Test.** `TestSixLargeWatchesLeaveAConnection`.
