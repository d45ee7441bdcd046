# Bug 282: a proxy that had failed at once waited behind all silent ones

State: fixed

Found by: a tester of the fix of [bug 270](bug-270-six-silent-proxies-hide-the-rest.md), which caused it

**How it showed.** The first URL refused connections for 2 s, and three more were silent. `fletch status` failed after 10 s. So did a put after 30 s, with nine silent.

**Cause.** No proxy was tried twice before all had been tried once, however little its failure had cost.

**Fix.** The rule of [bug 280](bug-280-clients-circle-among-silent-proxies.md), which goes by the time lost.

**Test.** `TestARequestReturnsToAProxyThatFailedAtOnceBeforeItHasTriedAllSilentOnes`, and its likes in TypeScript and Python.

**Cost.** A proxy that took over 2.5 s to fail still comes after those that have not been tried, since it looks like a silent one.
Many proxies that each fail in under 2.5 s may be asked several times before the next is.
