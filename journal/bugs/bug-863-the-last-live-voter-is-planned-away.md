# Bug 863: a shelf's last live voter could be planned away

State: fixed

Found by: `TestARecoveryThatIsReviewedRevivesNothingUntilItIsApproved`, in the gate. It then passed 46 times

**How it showed.** Two of a shelf's three voters died. `fletch recover` wanted `--assume-stopped`, though the third was up. The atlas on its disks had that third one replaced by a neighbour, and the two dead ones in their places.

**Cause.** Only the spreading of successions moves a live voter of a shelf that is not whole. It may not endanger the atlas, so the quick replacement of the atlas's dead voters probably freed a move that had been forbidden.
The shelf could not adopt the plan, but the plan alone made its survivor unfit to fence it.

**Fix.** No succession is moved while a member of its shelf is missed, down or absent. The first fix knew only the missed, and so overlooked a voter whose whole region is silent (`TestALiveVoterKeepsItsPlaceWhileAnothersRegionIsLost`).

**Test.** `TestALiveVoterKeepsItsPlaceWhileItsShelfMissesAnother`. Killing each pair of nine simulated proxies did not show it.
