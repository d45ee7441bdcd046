# Bug 1820: the TypeScript client never gets a page over a slow link

State: fixed

Found by: a test of the clients, on real processes

**How it showed.** Over 500 kbit/s, `objects` and `followFeed` gave nothing, and said that the proxy did not answer. A timeout of two minutes did not help.

**Cause.** That of [bug 1049](bug-1049-follower-on-a-narrow-link.md), which was mended only in Go: an attempt ended after 12 s, however steadily its answer came.

**Fix.** A large answer's bytes renew its attempt's time, as they always did in Python.

**Test.** `clients/typescript/test/slowpage.test.ts`.

**Cost.** A client with one URL stays with an answer that trickles in, until its timeout.

**Not changed.** In TypeScript and Python the timeout bounds each page, as their documents say. So at 250 kbit/s a page of 1 MiB needs a longer one than the default.
