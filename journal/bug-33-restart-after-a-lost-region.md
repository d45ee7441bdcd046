# Bug 33: after a region is lost, a restart strands shelves

Known issue: After a power cut from which a region returns erased, a voter returns empty or not at all, or two return with disks from before their shelf, or after a restart in the first seconds after a region is lost (at any time, if no proxy is free to be a fourth voter), shelves are refused until an operator runs the `fletch confirm-disk` commands that `fletch status` prints. If too few proxies can vouch for a token, as after a power cut without one of the atlas's voters, all shelves are refused, and each must be run on its proxy's machine, with `--data`. Nothing is lost.

State: open

Found by: the review at 52a7f88

**How it showed.** Ten minutes after one of three regions was lost, a rolling restart left 6 of 9 objects refused until an operator confirmed disks. A power cut that erases a region does the same.

**Cause.** The controller planned nothing in two regions, so a shelf kept three live voters. One that restarts is unsure, and two sure voters are no quorum.

**Fix, in part.** Each live region gets two voters, and a lost one keeps the fifth place, so every majority still spans two regions. One proxy at a time may then restart.
That place goes to a proxy that really votes, by the leader's report: if the region died piecemeal, the plan may name a newcomer that never did, and the swap would wait for it for ever.
Tests: `TestARollingRestartLongAfterARegionWasLostNeedsNoOperator` and `TestAShelfGetsAFourthVoterThoughItsRegionDiesPiecemeal`.

**What is open.** `TestAPowerCutThatErasesOneRegion` has a case, "ends by itself", that is expected to fail. Three unsure voters are left. They would look exactly the same if one were an old copy, and a write had been
only on it and on the two that were erased. To resume would hide that loss, so no safe rule can, and Fletch waits. The other case shows that the commands which `fletch status` prints end the wait, and lose nothing.
The same holds for a restart before there is a fourth voter: in the first ten seconds or so, where a region has one proxy, or with `--replicas 3` (`TestARestartAfterARegionIsLostIsForetoldNamedAndCured`).

`TestAPowerCutEndsByItselfThoughTwoDisksAreOlderThanTheirShelf` is expected to fail too. Only one empty replica counts among "all voters" ([bug 151](bug-151-disk-from-before-its-shelf.md)).
Two look the same as in `TestDisksFromBeforeAShelfDoNotVoteAWriteAway`, where a third disk is old, and to resume loses a write.

**Cost.** Some shelves have one more live replica while there are two regions. A shelf's report has a new field.

**A rule that was not built.** Letting only the survivors count is safe, but [trades this outage for another](survivors.md).

**An attempt that failed.** A witness outside the data folder ended such waits after a mere kill, and lost a write: see [bug 1](bug-01-two-old-disks.md).
