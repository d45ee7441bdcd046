# Bug 140: `fletch safe-to-stop` answered for another proxy

State: fixed

Found by: a tester of the operators' tools

**How it showed.** With two URLs, of which the first was silent, it said that the second proxy could be restarted, and exited with 0. A script would have restarted the first.

**Cause.** The question is about the proxy that answers, and the client goes on to the next URL as for any other.

**Fix.** The command refuses to run with more than one proxy to ask.

**Tests.** `TestSafeToStopAnswersForNoOtherProxy`.

**Cost.** It needs `--url` if `FLETCH_URL` has several, and `--via` in a cluster of `fletch dev`.
