# Bug 1903: a short fault leaves nearly full proxies overloaded

State: fixed

Found by: [the final runs of the target](../runs/final-runs-of-the-target.md)

**How it shows.** `flapping-region` had not recovered 39 s after its last fault. The timed simulator shows the like on five proxies whose cores are 15 times slower, and nine tenths busy with 1,700 operations a second.
One is cut off for 2 s. Ten seconds after that, 76 to 100% of the operations wait over a second, on each of four seeds, and 529 to 978 a second are answered. Without the cut all are prompt. At 1,000 a second, one seed recovered at once.

**Cause.** Not traced here. It is probably that of [bug 1904](bug-1904-a-slow-region-collapses-the-rest.md). Nothing shows that the real run had the same one.

**Fix.** [The gate](../the-gate.md) bounds the time that a crowd takes, and so the length of a round. On real proxies at nine tenths, waits were normal 4 to 7 s after a cut, and 14 s after it with the door.

**Test.** `TestNearlyFullProxiesRecoverFromAShortCut`. `TestNearlyFullProxiesArePromptWithoutAFault` is its control.
