# Bug 252: over a slow link, the copies of a large request kept each other from finishing

State: fixed

Found by: a tester of the clients

**How it showed.** With four URLs behind one link of 30 kB/s, a put or a get of 210 kB never finished, though one attempt alone needs 7 s.

**Cause.** The client took the transfer for silence, and started a copy after 1 s and another after 2 s. Each then had a third of the link, ran out of its 10 s, and was replaced at once.

**Fix.** Once an attempt has failed after over 5 s, with a body of over 8 KiB or in the middle of its answer, the operation makes one attempt at a time. Python needs that only for bodies, since it never gives up on an answer that is still arriving.

**Test.** `TestCopiesOfALargeRequestDoNotShareASlowLinkForEver`, and its like in TypeScript and Python.

**Cost.** Such an operation then waits up to 12 s for each further silent proxy. The first copies are still sent, so on such a link it takes up to 14 s longer than it would alone. That fits the clients' default timeout. The command line, whose default is 10 s, needs `--timeout 30s` or a single URL.
