# Bug 35: a region's last proxies were given all its replicas

State: fixed

Found by: the review at 52a7f88

**How it showed.** All proxies were half full, and nine of a region's ten died. The last was given 242% of its share for data, and small writes in other regions were refused. The same happened when one proxy of a dead region returned first.

**Cause.** The controller knew no sizes. It filled the nearest region from whoever was up there, and emptied every dead proxy's shelf into the nearest.

**Fix.** Reports carry each shelf's size and each proxy's share. A proxy gets a replica, or a retiring shelf's objects, only if it stays under 70% of its share, where no write is refused, or within 1.5 times that shelf's emptiest voter. The second rule lets repairs go on in a cluster that is full everywhere. It is tuned and not derived: 85% and 2 left a proxy at 121%.

**Tests.** `TestRebuildingReplicasTakesNoProxyBeyondItsMemory`, and for the second rule `TestRepairsGoOnWhileEveryProxyIsFull`.

**Cost.** Two new fields in reports. Where nobody has room, a shelf keeps its dead voters. `fletch status` then shows that it lacks them, but not why.
