# Bug 1710: a limit on repairs stranded the shelves of a fairly full cluster

State: fixed

Found by: a test of a fix of [bug 1306](bug-1306-survivors-pass-their-memory.md), on real processes

**How it showed.** Nine proxies in three regions were filled until they refused new objects. The fullest then had 83% or 84% of its share. One proxy of each region was killed, 30 s apart. This is how they stood 30 s after the last:

| Repairs | First run | Second run | Fullest survivor |
|---|---|---|---|
| up to 85% | one shelf was stranded, and three had three voters left | three shelves had three voters left | 91%, 85% |
| without that limit | the status named no shelf that lacked a voter | the same | 119%, 116% |

**Cause.** That fix let repairs fill a proxy to 85% at most. One shelf is about 14% there, so no proxy beyond about 71% took any, and dead voters added up.

**Fix.** It is undone, before any release had it. A survivor beyond its share refuses writes until proxies are added, and loses nothing. The recovery of a stranded shelf may lose confirmed writes.

**Test.** `TestTheShelvesOfAFullClusterOutliveThreeProxiesThatDieInTurn`. [Bug 2802](bug-2802-healthy-shelves-lose-voters.md) says what became of the first one.

**Cost.** Bug 1306 was open again, until [the rules of room were replaced](../room.md).
