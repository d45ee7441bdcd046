# Bug 34: three deaths can stop every shelf, also those that have their quorum

State: fixed

Found by: the review at 52a7f88

**How it showed.** In three regions of ten proxies, one region and one more voter of the atlas died. Five minutes later, 27 of the 27 shelves that had a quorum still refused. With nine or twelve proxies, three deaths do the same. No answer is wrong.

**Cause.** A shelf that misses a voter needs a permit, from the atlas's leader or from a shelf that has all its voters. Here there is neither. The permit is what stops a majority that is cut off before its shelf is recovered: see [fencing a recovery](../fencing-a-recovery.md).

**Why it stayed open.** The survivors cannot tell three deaths from a cut, and those three could recover every shelf on their side. So no new source of permits was safe. An atlas of nine voters passed the test, but only moved the limit from three deaths to five.

**Fix.** Most proxies' answer is a permit. They ping each other anyhow while the atlas has no leader, so it takes no new message. In return a recovery waits until most have saved the loss (`Shelf.LossUnheard`), and a minority must say `--assume-stopped`.
Any two majorities meet, so a shelf gets no such permit once that wait has begun. `spec/permits.pml` fails without that rule (`BREAK_MOST`).

**Tests.** `TestAShelfWithItsQuorumServesThoughTheAtlasHasNone`, which was the expected failure; `TestAMinorityGivesUpNoShelf`, `TestARecoveryWaitsUntilMostProxiesKnowOfTheLoss`.

**Cost.** A recovery takes one more version of the atlas before its fence begins. A minority's recovery would rest on the operator's word, where it was fenced. Since [bug 289](bug-289-two-clusters-outlast-the-cut.md) a minority takes no such request at all. A new leader with no other source waits for the next round of pings, which come about once a second.
It needs cluster version 2, since a recovery by the first release does not wait for most proxies.
