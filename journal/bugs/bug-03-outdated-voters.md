# Bug 3: most disks of a group go back, and it takes up its past

State: fixed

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
Tests: `TestThreeOldDisksInABareMajorityLetNoRevokedTokenRepairAnything`.

No count below "all" would do. A bare majority may have had the revocation. If one of those is silent, the others are not most, and with old disks they answer just as if there had been none.

**Third fix.** We wrote here that no fix was possible for the rest. That was wrong: we had looked only inside the group. [Witnesses](../witnesses.md) close all but the case in which every machine that knew of a write goes back,
which is now [a bound](../../docs/guarantees.md#old-disks). Elections by unsure votes now need `SureWitnesses` too.
Both expected failures pass unchanged: `TestMostProxiesThatAreRestoredAndCutOffDoNotReviveFormerVoters` and `TestATermThatThreeDisksForgetDoesNotMakeLogsDiverge`.

**Cost of the first two.** After a power cut everywhere, no group elects until over half of all proxies answer, or disks are confirmed. The atlas has a new field for each shelf.
Since the second fix, a power cut after which a voter of the atlas is missing makes all proxies refuse, also for shelves that have all their voters. That lasts until it returns, or three other voters' disks are confirmed,
which then takes `--data`. `fletch status` prints those commands. Before, only the atlas and the missing proxy's shelves waited for them.

**Attempts that failed.** Checking only that the atlas names every voter: when a region returns, its proxies are planned as voters again, and the old set passed.
Waiting for the atlas's leader alone was rejected. Every shelf would stop with the atlas after a power cut, and the atlas's own voters have the same hole.
