# Bug 2002: `recover` ended early, and advised giving up a shelf that only waited

State: fixed

Found by: a test of the fix of [bug 1801](bug-1801-a-newer-disk-brings-a-second-copy.md), on real processes

**How it showed.** After a partial restore, the printed `fletch recover` ended with 1 within seconds: it "cannot end while shelf 6 is stranded too". It advised recovering that shelf, which was sound. The recovery ended by itself soon after.

**Cause.** Since that fix, restarted shelves wait for one on old disks, and count as stranded meanwhile. The command took any stranded shelf that its successor awaited for an obstacle, at its first look.

**Fix.** It gives such a shelf the 20 s that it gives its other obstacles. If the shelf then still waits for another, the hint points to that one.

**What stays.** A shelf that waited can be recovered along with the one that was named, as [the manual](../../docs/recovery.md#a-shelfs-majority-is-gone-for-good) says of a neighbour that has lost its holder. That may have become more frequent: it happened in four of five runs, and not in the one run of an earlier build. What those shelves lost was not checked.

**Test.** `TestARecoveryOutlastsANeighboursWait` fails without the fix. On real proxies the error did not come in the one recovery that was run, but that run was cut off by a kill, as its script demands.

**Cost.** A real obstacle is reported up to 20 s later.
