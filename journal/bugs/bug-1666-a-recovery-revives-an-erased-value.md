# Bug 1666: a recovery from an old disk brought an erased value back

State: fixed

Found by: a review of the code

**How it showed.** An erasure has ended. A proxy starts on an older copy of its disk, and a recovery takes that for a lost shelf's best survivor. The key has its value again, and the report lists it as revived.

**Cause.** A recovery knew only the erasures that are in the atlas.

**Fix.** A survivor withholds its inventory until it has the ledgers of most other proxies. It then leaves out the values of the erasures that its disk has missed, and the report lists their keys as lost (`recovery/inventories.go`).
Such a copy gets a lower move count than its item, which planners already take for a sign of a later state. So no format changes, and the key's follow-ups are kept.

**What lost.** The planner could go by its own proxy's ledger, but would then drop a live value if an erasure had named too high a version. Only the survivor knows that its disk has missed the erasure.

**Test.** `TestARecoveryRevivesNoValueWhoseErasureHasEnded`, `TestOnlyADiskThatHasMissedAnErasureTellsARecoveryOfIt`. The simulator has no ledgers, so the first plays the shell's part, and the second checks that part.
Among nine real proxies the old build revived 11 of 61 erased keys, whose directories were lost too. The new one revived none, and reported those as lost. With a current disk, it kept a new value that was below the erasure's version.

**Cost.** In a cluster that has ever erased a key, a survivor that has just started waits for most of the proxies that are not absent.
A new value below an erasure's version is reported as lost if the survivor got it in the seconds between its start on an old disk and its doing that erasure.
