# Bug 1282: a proxy with a slow disk keeps its clients waiting

State: fixed

Found by: a test from outside of the fix of [bug 1190](bug-1190-a-witness-that-crashes-forgets.md)

**How it showed.** One of six real proxies had its disk stall for 3 s at a time, for 36 s. Writes through it to another region's objects waited up to 8 s, while `/readyz` gave 200 and its neighbour was fit. At 4fe11fcb they took under 0.1 s.

**Cause.** A proxy with a slow disk gave up its shelves, and that used to be enough. Since bug 1190 its answers wait for the disk too.

**Fix.** It diverts its clients if the disk is still slow 2 s after that was noticed, and a neighbour is fit. In the same run it did so after 4 to 5 s, and was ready again within about 10 s of the last stall.

**What failed on the way.** At first it diverted only while it was unfit. But it loses its replicas, then has no sync to time, and took clients back for 3 s in every 20. It now diverts through its probation.

**What is left.** Syncs of under a second slow a proxy's own clients, and are no symptom. A proxy that is alone in its region keeps its clients.

**Test.** `TestAProxyWithASlowDiskDivertsItsClientsForAsLongAsThatLasts`.

**Cost.** Clients stay away for 5 to 40 s after the disk has recovered.
