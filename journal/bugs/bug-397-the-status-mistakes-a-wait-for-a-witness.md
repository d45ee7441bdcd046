# Bug 397: the status says that the atlas lacks a voter, while it waits for a witness

State: fixed

Found by: an attempt to break [the witnesses](../witnesses.md), on real proxies

**How it showed.** Three of the atlas's voters restarted as another proxy died. The status said that too few voters were left, though all five answered. It could also advise `fletch remove`, which needs the atlas.

**Cause.** Groups with one cause share an outage, and that gave only one reason.

**Fix.** It gives both reasons, names the groups that wait only for a witness, and offers a removal only while the atlas works.

**Why the wait stays.** The two voters that never stopped prove nothing. The other three can have committed a version alone, told only the dead proxy, and gone back.

**Test.** `TestTheStatusTellsThatTheAtlasWaitsForAWitnessAndOffersNoRemoval`.
