# Bug 3: most disks of a group go back, and it takes up its past

Known issue: If three of a shelf's five voters, or most of all proxies, are restored from old copies of their disks at one time, confirmed writes can be lost, old values served and revoked tokens accepted, without an error. For a revoked token, any three such proxies can be enough (four with `--replicas 7`), if a bare majority had the revocation and the rest of those are cut off. Start such proxies empty instead.

State: open

Found by: the review at 52a7f88

**How it showed.** A region's voters were replaced while it was down. It returned just as the shelf's other three first voters were restored from copies. These five elected a leader beside the present one, and served an old value.

**Cause.** "All voters" were those of the candidate's own log.

**Fix, in part.** Unsure votes count only while the proxy has [a current atlas](bug-22-restored-region-honours-a-token.md), that atlas names all the replica's voters, and the shelf is not known to have carried out a later plan (`Shelf.Reached`).
So former voters stay leaderless, also if they are cut off together, unless they are cut off with most of all proxies.
Tests: `TestRealFormerVotersDoNotOutvoteThePresentOnes` on real processes, `TestAllFormerVotersTogetherDoNotOutvoteThePresentOnes`, `TestARetiredShelfDoesNotComeBackWithItsDisks`,
`TestAVoteFromBeforeARollbackDoesNotCompleteAllFive` and `TestTheStatusLeadsOutOfAWaitForMostProxies`.

**What is open.** These tests are expected to fail.
- `TestMostProxiesThatAreRestoredAndCutOffDoNotReviveFormerVoters`. Most proxies go back to one moment, and hear nobody who knows better. Every disk and message is what a power cut at that moment would have left,
  so only a rule that never resumes after a power cut without an operator, or without every proxy, could refuse.
- `TestATermThatThreeDisksForgetDoesNotMakeLogsDiverge`. All three voters that knew of a term forget it, so it is won again. Then a newer copy of one disk returns, with other entries under the same term.
  No running replica could know of the first. For the same reason a write is lost if all the disks that had it go back.
- `TestThreeOldDisksInABareMajorityLetNoRevokedTokenRepairAnything`. [The rule for witnesses](bug-196-old-disk-in-a-bare-majority.md) allows for two old disks in the whole cluster. To count no restarted proxy
  unless all answer would close this, and has not been tried: after a power cut, one missing proxy would then keep all others waiting for an operator.

**Cost.** After a power cut everywhere, no group elects until over half of all proxies answer, or disks are confirmed. The atlas has a new field for each shelf.

**Attempts that failed.** Checking only that the atlas names every voter: when a region returns, its proxies are planned as voters again, and the old set passed.
Waiting for the atlas's leader alone was rejected. Every shelf would stop with the atlas after a power cut, and the atlas's own voters have the same hole.
