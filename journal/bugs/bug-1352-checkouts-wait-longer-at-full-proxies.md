# Bug 1352: checkouts wait longer at full proxies than in 4fe11fcb

State: fixed

Found by: the gate

**How it showed.** `TestAFullProxySellsFirstAndRefusesBrowsing` allowed a median of 440 ms. That limit had been kept only for cluster version 2, and failed there too after an unrelated change. Nine seeds of the timed simulator showed that it had been passing by luck:

| | A checkout's median, ms | Seeds whose p99 is over half that of reads |
|---|---|---|
| 4fe11fcb | 368 to 402 | 2 |
| Version 2 | 417 to 465 | 3 |
| Version 3 | 536 to 617 | 1 |

**Cause.** At version 3, the second witness of bug 1460 is a full proxy too. The rest is probably the syncs of bugs 1190 and 1194, which were not timed alone.

**Fix.** [The gate](../the-gate.md) makes shorter rounds, and gives high priority two thirds of the time. Parcels had also ceased to wait for a witness by then, and the two were not timed apart. Only one seed was played.

**Test.** `TestAFullProxySellsAsSoonAsIfNobodyBrowsed` is the test of 4fe11fcb, with its limit of 440 ms.
