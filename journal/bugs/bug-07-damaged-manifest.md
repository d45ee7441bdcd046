# Bug 7: one flipped bit in the MANIFEST lost entries, brought replaced ones back, or erased the proxy

State: fixed

Found by: the review at 52a7f88

**How it showed.** For 65 of a MANIFEST's 104 bytes, one flipped bit let the store open without a complaint, with as few as none of its 100 synced writes.
Other bytes gave a log that had never existed. A real proxy lost its atlas that way, took its disk for an empty one, and erased its keys.

**Cause.** Pebble takes the first bad record of its MANIFEST for the end. It forgets the later tables, deletes them, and replays the newest log on top of the older ones.

**Fix.** The numbers of [bug 5](bug-05-lost-end-of-log.md). Each record also deletes the key that has the number of the one before, so a gap leaves a key too many, and
a start refuses it (`raftlog/count.go`). That check comes first, on a read-only opening, so the tables are still there if every replica is damaged and somebody must salvage them.

Of 2,572 random flips, cuts, zeroings and deletions in `store/log` after a stop, 292 silently changed the contents without the numbers, and none with them.

**Tests.** `TestADamagedManifestStopsTheStartOrLosesNothing`, `TestADamagedManifestBringsBackNoEntryThatWasReplaced`, `TestAStartThatIsRefusedLeavesTheFilesAsTheyWere`, and
on real processes `TestDamagedManifestsAreNoticedOrLoseNoWrite`.

**Cost.** That of bug 5, with one more key set and one deleted in each record.

**What failed.** The first version counted after an ordinary opening. It refused rightly, but Pebble had by then deleted the tables.
