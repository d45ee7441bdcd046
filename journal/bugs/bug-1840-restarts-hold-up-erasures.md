# Bug 1840: restarts held up an erasure for as long as they went on

State: fixed

Found by: a test of the operator's tools from outside

**How it showed.** Six real proxies under a light load kept receipts for 30 s, and one of them was restarted every 30 s. `erase --wait` had not ended after 480 s, and five disks still had the value.
It took 105 s without restarts, and 103 s in 4fe11fcb with them. With the default of five minutes, one restart in four minutes did the same.

**Cause.** Two fixes together. Since [bug 1075](bug-1075-receipt-of-the-future-keeps-erased-value.md), a proxy that restarts waits for all the receipts that it has then.
Since [bug 1400](bug-1400-a-receipt-moves-behind-an-erasure.md), none scrubs until all are clear at once. In a rolling restart some proxy was always waiting.

**Fix.** A proxy notes in its ledger the last erasure that it is clear of, and its next run does not begin that wait again. It notes nothing while it knows of receipts that are dated in the future.

**What lost.** Saving each wait from its first look would also spare a proxy that restarts earlier. But a wait grows until it could first end, so the file would have to follow it.

**What is left.** A proxy that joins, or restarts before it is clear, still waits once for the receipts that it has then. With a join every 30 s, the same erasure took 218 s.

**Test.** `TestAProxyThatIsClearOfAnErasureStaysSoThroughARestart`, `TestARestartForgetsNoReceiptThatAnErasureWaitsFor`.

**Cost.** The ledger has one more member, and is written once more for each group of erasures.
