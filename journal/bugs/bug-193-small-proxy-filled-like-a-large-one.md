# Bug 193: a small proxy was given as many bytes as large ones

State: fixed

Found by: a tester of the fixes of the door

**How it showed.** In the simulator, a region's last proxy had a sixth of the memory of the others. It went from 65% of its share for data to 139%.

**Cause.** The fix of [bug 35](bug-35-last-proxies-get-everything.md) lets a proxy pass 70% if it stays within 1.5 times a shelf's emptiest voter. That compared bytes, and a large proxy with many bytes is nearly empty.

**Fix.** It compares how full their shares are. The shelves planned for that proxy now come to 65%. It was measured at 102% all the same, because its share there is only 5 MiB: by reading, the rest is the log of up to 3 MiB that a shelf's leader keeps, which the controller does not count.

**Tests.** `TestAStepMayFillAProxyAsFarAsItsShelfNeedsIt`, since [the rules of room were replaced](../room.md).

**Cost.** A shelf keeps its dead voters if only small, full proxies could replace them.
