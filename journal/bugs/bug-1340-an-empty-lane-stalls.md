# Bug 1340: a shelf stops giving objects to another for good

State: fixed

Found by: the simulator, seed 467 at 811620e1

**How it showed.** A follow-up stayed pending after the faults had stopped. Shelf 9 queued shelf 3's wants for its carrier, and never met them.

**Cause.** A parcel went by courier, and was confirmed before its giver acted on the commit. The taker's leader had changed meanwhile, so the giver offered the parcel again, and began to wait for an answer. But answers on an empty lane are ignored. So the lane counted as stalled until either shelf had a new leader.

**Fix.** A lane with an empty outbox is never stalled. The next parcel's confirmation ends the stale wait.

**Test.** `TestALateOfferOfAConfirmedParcelDoesNotStallItsLane`, and the seed at that commit.

**Cost.** None known.
