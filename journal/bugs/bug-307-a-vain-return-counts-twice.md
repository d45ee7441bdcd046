# Bug 307: after a long stall, a watch tried every silent proxy twice

State: fixed

Found by: a tester of the fix of bug 304, which caused it

**How it showed.** The first URL stalled for 10 s, and nine more were silent. A watch had no news for 61 s, where it had been 30 s.

**Cause.** The stall counted as one loss and the vain return as another, so that proxy ranked behind two rounds of the others.

**Fix.** In all three clients, a return that serves nothing counts as no loss.

**Test.** `TestAStallThatOutlastsAWatchsReturnCostsOneRoundOfSilentProxies`, and its likes in TypeScript and Python.

**Cost.** That case takes 33 s. Before [bug 280](bug-280-clients-circle-among-silent-proxies.md) was fixed it took 10 s, since a watch then never got beyond its first few URLs.
If a stream breaks and its proxy then stays silent, a watch with three or more silent URLs before a healthy one loses 3 s more.
