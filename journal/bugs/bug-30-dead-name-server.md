# Bug 30: no link could be made while the first name server was dead

State: fixed

Found by: the review at 52a7f88

**How it showed.** With the first of two name servers dead, a restarted proxy was not ready after 60 s, and no operation succeeded for a minute after a cut of 6 s. `fletch safe-to-stop` said wrongly that a restart would strand the atlas. Nothing was logged.

**Cause.** The 1.5 s that are meant for TCP also covered the lookup, and the resolver waits 5 s for a dead server.

**Fix.** A lookup has its own time. A proxy looks up each peer when it first hears of it, and remembers the answer. A dial waits 250 ms for a fresh answer, and then goes by the last one, so it outlasts all name servers. An old address does no harm, since the atlas pins the peer's key. A peer that cannot be dialed for 10 s is logged as a warning.

**Tests.** `TestAnAddressOutlastsItsNameServers`, and `test/operators/dead_name_server.py`, which now also demands the right answer of `safe-to-stop`.

**Cost.** One lookup for each peer at a start. While a name server is dead, a dial takes 250 ms longer, and a proxy's first links 5 s.
