# Bug 1480: a page from leaders was caught up without a confirmed change

State: fixed

Found by: a recorded sale under network faults, checked from outside

**How it showed.** A page with `from_leaders` said `caught_up`, and lacked two changes that had been confirmed 0.17 s before it was asked for.

**Cause.** A replica's belief that it leads counted as proof of its stream's end. The simulator shows three ways in which that fails. The record does not tell which it was.

- A courier has confirmed a write, and the leader has yet to hear of the commit.
- The leader has been deposed, and does not know it.
- The object has gone to a new shelf, which the atlas of the page's maker lacks.

**Fix.** The leader proves its end as it does a read: it waits for what couriers may have told, and then for a quorum's echo (`changefeed/ends.go`).
A page is not caught up if any proxy that it has asked has a newer atlas. The question asks for the proof in a field that it did not use, so this works at cluster version 2, though not with a leader of 4fe11fcb.

**What lost.** Asking the atlas's leader for the list of shelves would have stopped such pages whenever that group has no quorum.

**Test.** `TestAPageFromLeadersHasWhatACourierHasConfirmed`, `TestADeposedLeaderEndsNoPage`, `TestAnAtlasThatLacksAShelfEndsNoPage`. The simulator's consumers now check every such page, also amid faults.

**Cost.** A page from leaders takes a round trip from each leader to its nearest other region.
