# Bug 1562: six watches with other claims take all of a browser's connections

State: open

**For users.** If six of a browser's watches have tokens that may not read each other's keys, some keep turning stale, and requests wait half a second or more. Use one token for all of them.

Found by: a test of the fix of [bug 1430](bug-1430-watches-with-other-claims-fight-for-a-stream.md) from outside

**How it shows.** One user has a JWT for each of six shows, and the rule is `seat/{show}`. All six watches are live, and none of the page's three reads is answered. With five shows, all are. 4fe11fcb has the bug too.

**Cause.** Watches whose tokens may not read each other's keys take a stream each, and a browser has six connections to a proxy. Before the fix of bug 1430 the reads were answered, but the watches went stale.

**Fix, in part.** A sixth stream gives way to requests, as for [bug 1422](bug-1422-large-watches-take-all-connections.md).

**What is left.** The sixth watch goes back and forth between live and stale. To keep all six live, a stream would have to take several tokens.

**Tests.** `TestAPageWithSixStreamsCanStillRead`. `TestSixWatchesWithOtherClaimsLeaveAConnection` is expected to fail.
