# Bug 10: a backup was not one moment

State: fixed

Found by: the review at 52a7f88

**How it showed.** With one clock a second slow, a backup of real proxies had 79 payments and 110 tickets, though each ticket was issued after its payment had been answered.
A holder that heard of the backup late did the same. And a deploy just after the cut put new code beside old data: after the restore, `key "euros" not in dict`.
The simulator measured such overlaps and ignored them. Made an error, they failed 6 of 40 seeds (`--seed 1000 --backups 4`).

**Cause.** Each leader logged its marker by its own wall clock, and held its answers for a fixed 200 ms. The setup came from an atlas that was later than all markers.

**Fix.** No clock is trusted.
- A shelf commits a *halt*, which only its marker may follow, also under a later leader. It then tells all other shelves, which halt too. It proposes the marker once it
  has heard from all, or after 2 s (`custody/marker.go`). So all that is before the cut has committed before anything after it is proposed.
- The marker lists whom it has heard. If a list lacks a shelf that has data, the backup starts again, and the third time it fails (`CheckMoment`).
- So it does if the setup changes between the announcement and the last look at the atlas, about three seconds (`atlas/cut.go`).

**Tests.** `TestABackupIsOneMomentThoughOneClockIsWrong`, `TestABackupIsOneMomentThoughOneHolderHearsOfItLate`, `TestAShelfThatDoesNotHaltDelaysTheOthersBrieflyAndSpoilsTheCut`,
`TestALeaderThatFindsAHaltLogsItsMarkerFirst`, `TestAHaltThatHasNotCommittedIsNotTold` and `TestOnlyAChangeOfTheSetupSpoilsACut`. On real processes:
`TestABackupOfRealProxiesIsOneMomentThoughAClockIsSlow` and `TestABackupHasTheProceduresOfItsOwnMoment`. The simulator now fails on any overlap.

Some stories had to change, and keep their faults and the values that they demand:
- The four in which one shelf marks early now lose all news of halts, which would bring every marker and hide the rule under test. Such a cut is spoiled, so they merge its parts themselves.
- `TestAWriteAfterAMarkerDoesNotReplaceOneBeforeIt` demanded that both writes share an entry. A halt ends its entry, so it now demands that they do not.
- In `TestWhatACourierRevealsStaysOnItsSideOfTheMarker` the deaf holder now hears for a moment between the two writes, since it cannot pass its halt otherwise.
- The simulator's fault that keeps the atlas from most proxies keeps the news of halts from them too, and it merges and checks the parts of a cut that is not one moment before it starts again.

**Cost.** A new message and a new kind of change, and new fields in markers, snapshots, summaries and the atlas. Each shelf sends each other about two messages.
In a simulation of 400 proxies with clocks within 80 ms, the slowest write waited 218 ms instead of 238.
**A holder that dies at the cut now stalls the writes of all shelves:** for 791 ms instead of 291 in a simulation of 15, and for 2 s at worst, in each of a backup's three tries.
A cluster whose setup changes every second or two gets no backup, and is told so. Neither 400 real proxies nor heavy churn at that size was tried.
