# Bug 1644: an import crowds its own rows off a slow link, and fails

State: fixed

Found by: a test of the operator's tools, on real processes

**How it showed.** `fletch import` ended with a timeout within 14 s: twice with rows of 2 KB over 2 Mbit/s, and once with rows of 200 KB over 8 Mbit/s.

**Cause.** Its window never has fewer than 64 rows. Those shared the link, and the first that took over 10 s ended the import.

**Fix.** After a timeout, one request goes alone, and the limit is lowered. The others are repeated, writes under their IDs. Only a request that times out alone ends the import. The two cases now take 47 and 53 s.

**An option that lost.** A smaller least window was not built. Its medians would be of a few rows from different regions, and the first timeout would still be fatal.

**Tests.** `TestAnImportOverANarrowLinkSendsFewerRowsAtOnce` and `TestAnImportEndsIfNotEvenOneRowCrossesItsLink`.

**Cost.** An import gives up on a silent cluster after two timeouts, and not one. One that outlasts an outage keeps the lower limit.
