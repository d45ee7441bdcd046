# Bug 155: no backup could be taken while two regions could not reach each other

State: fixed
Found by: a tester of the fixes of backups

**How it showed.** Osaka and Tokyo could each reach Seoul, but not each other. Every object was served, and every backup failed: "the cut is spoiled".

**Cause.** The fix of [bug 10](bug-10-backup-not-one-moment.md) has every shelf hear of every other's halt, and each told only of its own.

**Fix.** A shelf that misses some halts asks one shelf of each other region, which passes on those that it knows. It waits 0.8 s for that also if the silent shelf seems stranded.

**Tests.** `TestShelvesThatCannotReachEachOtherMeetByWayOfAThirdRegion`. The case on real processes passes too.

**Cost.** A backup that is tried while a shelf is stranded holds up all writes for 0.8 s at its cut. `Halted` has a new field.
