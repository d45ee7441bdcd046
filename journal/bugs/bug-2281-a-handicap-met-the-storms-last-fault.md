# Bug 2281: the simulator began a handicap before the storm's last fault

State: fixed

Found by: `fletch-lab sim --seed 187110977221 --feeds`, at 86c36ac3. Later builds draw that seed differently

**How it showed.** With one region of three isolated, no shelf answered, and follow-ups stayed unfinished.

**Cause.** The simulator's. Three proxies had died at 16 s, and copies of their reports still arrived until 71 s. Those at 55.7 s and 57.5 s put two of them back on the roll.
The region was isolated at 59.3 s, before they were missed again. So five of the roll's ten were gone, and no shelf could get a permit. Nothing promises service then.
A handicap is meant to be the only fault. The cluster had looked settled between two such reports.

**Fix.** A handicap waits for the last late report of any dead proxy, and for the cluster to settle after it. Its own limits are the same. With that change, the seed passes at 86c36ac3.

**Test.** `TestNoHandicapBeginsBeforeADeadProxysLastLateReport`.
