# Bug 34: three deaths can stop every shelf, also those that have their quorum

Known issue: If three of the atlas's five voters die and every shelf misses a voter, as when one of three regions and one more proxy are lost, all shelves refuse after 10 s, also those that have their quorum. They resume when a voter returns or after `fletch recover-atlas`, and nothing is lost.

State: open

Found by: the review at 52a7f88

**How it showed.** In three regions of ten proxies, one region and one more voter of the atlas died. Five minutes later, 27 of the 27 shelves that had a quorum still refused. With nine or twelve proxies, three deaths do the same. No answer is wrong.

**Cause.** A shelf that misses a voter needs a permit, from the atlas's leader or from a shelf that has all its voters. Here there is neither. The permit is what stops a majority that is cut off before its shelf is recovered: see [fencing a recovery](fencing-a-recovery.md).

**Why it is open.** The survivors cannot tell three deaths from a cut. In `TestShelvesThatAreCutOffFromTheAtlasStopBeforeTheyAreRecovered` those three proxies are alive, and an operator recovers all nine shelves on their side, without `--assume-stopped`. The other six see exactly what they see when the three are dead. If they served on, there would be two copies of each object. So no new source of permits is safe while three proxies may recover a shelf.

`TestAShelfWithItsQuorumServesThoughTheAtlasHasNone` shows the bug, and is expected to fail. `TestShelvesThatStoppedWithTheAtlasResumeWhenItIsRecovered` shows the way out.

**What was tried, and what is left.** An atlas of nine voters passed that test. But it only moves the limit from three deaths to five, and all nine must answer after a power cut, so it was not taken.
A permit from a majority of all proxies would end the bug, if a recovery waited for such a majority too. Without that majority a recovery would then rest on the operator's word, where today it is fenced. That is not built.

**Cost.** None, since nothing has changed.
