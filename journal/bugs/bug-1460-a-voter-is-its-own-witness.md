# Bug 1460: a write that a voter confirms has no witness outside its shelf

State: fixed

Found by: the audit's scenario `three-old-disks`

**How it showed.** On six real proxies, in 3 of 3 runs. Three voters were copied, the other two killed, and a key was written through the holder. All were then killed, and the three restored. Every proxy served the old value.
We had called this the bound that no design can pass. But the sixth proxy had been running, and its disk had not gone back.

**Cause.** A fresh write's only [witness](../witnesses.md) was the client's proxy. If that is a voter, its disk goes back with the shelf's. Gossip takes a second or more.
The same held for a proxy that serves while the atlas still calls it silent, since inquiries excuse that one.

**Fix.** From cluster version 3, such a proxy holds a write's success until the nearest proxy that is neither has saved the mark (`secondWitness`). If that one is 50 ms late, more are asked.

**Options that lost.**
- Wait for a fourth voter. In this scenario there is none, and a restore of all five would still be silent.
- Have the mark saved beside the commit, and not after it. A mark of an entry that then fails to commit would stop a sound shelf.
- Never confirm without such a witness. A cluster of five proxies has none, and one of six would stop with any one death. So after half a second without an answer, writes go without until one comes. That is part of [bug 1461](bug-1461-no-witness-is-left.md).

**Tests.** `TestAWriteAtAVoterHasAWitnessOutsideItsShelf`, `TestAWriteAtAProxyThatCountsAsSilentHasAnotherWitness`, and `spec/witness.pml`. The scenario now ends in `old_disks`.

**Cost.** A write whose proxy votes in its shelf waits for a round trip to the witness, and a sync there. With three proxies in a region, the witness is a neighbour.
With fewer it is often in another region, so such a write takes about twice as long. If the only possible witness falls silent, writes wait for half a second, once.
If its disk is only slow, they all wait for it. On six real proxies, syncs of 400 ms there took the median write from 53 ms to 430 ms. On nine, another witness stepped in.

| Median on the timed simulator, one run each | Version 2 | Version 3 |
|---|---|---|
| a hold from an allotment, 8 regions of 2 | 23.5 ms | 47.0 ms |
| a checkout at overloaded proxies, 5 regions of 3 | 422 ms | 549 ms |

The second was 645 ms while a held answer kept its place in its origin's window. The two tests of those figures have this cost added. The old limit of the second is now [bug 1352](bug-1352-checkouts-wait-longer-at-full-proxies.md).
