# Bug 3: most disks of a group go back, and it takes up its past

Known issue: If three of the five voters of a shelf or of the atlas, or most of all proxies, are restored from old copies of their disks at one time, confirmed writes can be lost, old values served and revoked tokens accepted, without an error. Start such proxies empty instead.

State: open

Found by: the review at 52a7f88

**How it showed.** A region's voters were replaced while it was down. It returned just as the shelf's other three first voters were restored from copies. These five elected a leader beside the present one, and served an old value.

**Cause.** "All voters" were those of the candidate's own log.

**Fix, in part.** Unsure votes count only while the proxy has [a current atlas](bug-22-restored-region-honours-a-token.md), that atlas names all the replica's voters, and the shelf is not known to have carried out a later plan (`Shelf.Reached`).
So former voters stay leaderless, also if they are cut off together, unless they are cut off with most of all proxies.
Tests: `TestRealFormerVotersDoNotOutvoteThePresentOnes` on real processes, `TestAllFormerVotersTogetherDoNotOutvoteThePresentOnes`, `TestARetiredShelfDoesNotComeBackWithItsDisks`,
`TestAVoteFromBeforeARollbackDoesNotCompleteAllFive` and `TestTheStatusLeadsOutOfAWaitForMostProxies`.

**Second fix.** [The rule for witnesses](bug-196-old-disk-in-a-bare-majority.md) allowed for two old disks in the whole cluster, so any three could admit a revoked token, though no group had more than two.
Now a token is judged only on the word of the atlas's leader, of half of the roll that has caught up since its start or been confirmed, or of all of it (`SureWitnesses`).
The old rule still lets groups elect, since their own voters outvote old disks. So after a power cut the atlas gets a leader though other proxies are missing, and that vouches for the rest.
Tests: `TestThreeOldDisksInABareMajorityLetNoRevokedTokenRepairAnything` and `TestAfterAPowerCutTheAtlasSpeaksForAMissingProxy`.

No count below "all" would do. A bare majority may have had the revocation. If one of those is silent, the others are not most, and with old disks they answer just as if there had been none.

**What is open.** No fix is possible for the rest, short of an operator's word after every power cut. "Voters" and "all proxies" are those of the time of the copies. These tests are expected to fail.
- `TestMostProxiesThatAreRestoredAndCutOffDoNotReviveFormerVoters`. Most proxies go back to one moment, and hear nobody who knows better. Every disk and message is what a power cut at that moment would have left,
  so only a rule that never resumes after a power cut without an operator, or without every proxy, could refuse.
- `TestATermThatThreeDisksForgetDoesNotMakeLogsDiverge`. All three voters that knew of a term forget it, so it is won again. Then a newer copy of one disk returns, with other entries under the same term.
  No running replica could know of the first. For the same reason a write is lost if all the disks that had it go back.

**Cost.** After a power cut everywhere, no group elects until over half of all proxies answer, or disks are confirmed. The atlas has a new field for each shelf.
Since the second fix, a power cut after which a voter of the atlas is missing makes all proxies refuse, also for shelves that have all their voters. That lasts until it returns, or three other voters' disks are confirmed,
which then takes `--data`. `fletch status` prints those commands. Before, only the atlas and the missing proxy's shelves waited for them.

**Attempts that failed.** Checking only that the atlas names every voter: when a region returns, its proxies are planned as voters again, and the old set passed.
Waiting for the atlas's leader alone was rejected. Every shelf would stop with the atlas after a power cut, and the atlas's own voters have the same hole.
