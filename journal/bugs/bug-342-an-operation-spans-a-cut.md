# Bug 342: while two regions cannot reach each other, a third cannot run an operation on objects from both

State: fixed

Found by: the fixer of [bug 328](bug-328-a-third-region-is-refused-across-a-cut.md), and shown on real processes by a tester of that fix

**How it showed.** Two regions could each reach a third, but not each other. A proxy of the third read all of 16 objects, and `fletch status` there exited with 0.
But each of 8 calls on one object from either side got 504 or 503, for all of a cut of about 110 s. Afterwards each ran once, and no answer was wrong.
[When Fletch waits](../../docs/guarantees.md#when-fletch-waits) does not allow this: every shelf serves, and no object is in a parcel. Under `--placement pull` the same calls succeeded.

**Cause.** The adaptive placement gathers an operation's objects where one of them is ([request.go](../../internal/core/exec/adaptive/request.go)), and so on one side of the cut.
Parcels go straight from giver to taker, so the other object cannot come. No retry chooses a shelf that both sides can reach.

**A cure that was tried, and not kept.** In `Place`, a retry takes its origin's shelf as its host, if it lacks an object whose holder is in a third region and does not answer probes.
With a dozen lines the test passes, and the 8 calls on real processes succeed during the cut.
But a holder that is dead or failing over answers no probes either. So the rule would also act in an ordinary failover, and draw the operation's other objects, however busy, to the region of each origin that retries.
That was not measured, and seemed a greater risk than this wait. A safe cure must know that the origin does reach that holder. Nor does it help an origin on one side of the cut.

**Fix.** The links now [go around a broken pair](../detours.md), so placement need not know of it.

**Tests.** `TestMessagesGoAroundABrokenPair` on real links, and the cases between two regions in `test/network` on real processes.
`TestAThirdRegionWritesObjectsFromBothSidesOfACut` now breaks the simulator's links in the way that allows detours, so it only shows that the core works over those.
