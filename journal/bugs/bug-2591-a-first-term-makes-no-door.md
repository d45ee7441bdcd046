# Bug 2591: a partner's first term makes no door

State: fixed

Found by: a story for bug 2590, in regions of four proxies

**How it showed.** A stranded shelf still stopped its neighbour, as in bug 1307, though its holder ran.

**Cause.** Only its voters hear of a new shelf's first term. Any other giver knew no term, named no door, and so had nobody to ask. The stories had regions of three, where the giver knew it.

**Fix.** A giver that knows no term of its partner names the first, and asks who leads it. To log the door only after the answer was tried too: that took a second commit, during which parcels were ordinary.

**Test.** `TestAShelfFailsOverBesideAStrandedPartnerThatHasNeverChangedLeaders`.

**Cost.** One question to the partner's voters. A wrong guess, as after the giver's restart, costs that second commit.
