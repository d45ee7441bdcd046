# Bug 356: a client that was frozen through a recovery ran its operation twice

State: fixed

Found by: a test of recoveries on real processes. It was never released.

**How it showed.** A call added 1 to two counters. Its answer was lost, and the client's machine stood still, with both its clocks. One counter moved away, and the other was lost with the receipt.
After the recovery the client thawed, and its retry got 410 `old_epoch`. By its clocks under 2 s had passed, so it took the ID for one that could not have run, and made another. Three calls added four.

The same rule failed the other way too. With a silent proxy first in its list, a new client waited out its 2 s, so its first write to a recovered key got 410, and so did every command of `fletch`.
And a `Buyer` gives its calls their IDs, so they were never renewed, and a new or idle client's first purchase got 410.

**Cause.** [Epochs](../epochs.md) took the clocks out of the cluster's argument, and the clients' renewal put one back in.

**Options.**

| | Why not |
|---|---|
| Renew if the shelf's time is within 2 s of the ID's date | Another clock, and [bug 69](bug-69-retry-after-a-recovery.md) was about that one |
| Renew if the 410 answers the only attempt | A browser or a balancer may have sent an earlier copy unseen, and so may the proxy itself |
| The same, with the proxy's word that the request came straight and ran nowhere | It helps no page, no client behind a balancer, and none with a silent proxy |
| Send the first write with a mark for "no epoch yet", to be refused unrun | It is a round trip like a read, and the first release calls such an ID invalid |
| Let that write run while the epoch is 0, and be refused unrun later | One copy can come before a recovery, and another after it |
| Learn the epoch before making an ID, and never replace one | Chosen |

We first looked for a way in which a new client's first request can run at once, and yet be renewed safely. There is none. A first attempt that met a silent proxy, and one that ran before a recovery,
look the same to the client: silence, and then a 410. Only an answer from before the first copy left tells them apart.

**Fix.** A write without an ID first reads `/v1/caller`, unless the client has had an answer in the last ten minutes. The buyers do the same. That read is hedged like any other, so it also finds a proxy that answers.
The clock now decides only whether to ask. We first asked after 10 s, which is less than a recovery takes, so that a client that last heard before the loss would always ask again.
But then every shopper without a watch who had thought for 10 s paid a round trip more at her checkout, on every good day, to spare some of them one honest `unknown` after a disaster.

Asking on a timer would have cost 100,000 reads a second for a million pages. But a page watches, and its stream has a heartbeat every second.
So a stream tells each new epoch, and the TypeScript client counts whatever a stream brings as an answer. The epoch is a field of its own: a new kind of event would reach programs that do not expect it, and they parse comments as heartbeats.

At first the write forgot what that read had found, since a proxy is avoided for only 5 s. Behind six silent proxies a new client spent 24 of its 30 s on the read, began again at the first, and often ended as unknown.
No test saw it, because those of silent proxies had been given clients that knew the epoch. Now the read's answer makes its proxy the client's first choice (`TestAFirstWriteGoesToTheProxyThatToldTheEpoch`, and its twins).

**Tests.** `client/epoch_test.go`, `epoch.test.ts` and `test_epoch.py`, and `TestAStreamTellsEachNewEpochOnce`.

We also repeated the steps by hand, on ten real proxies. The frozen Python client now gets `unknown`, and the counter stays at 3. On recovered keys, new clients in all three languages and the command line
wrote past a silent proxy in 1.1 s, where the command had failed after 10 s. Idle ones took about 60 ms. The storefront's bundle, under Node and with a watch open since before the loss, sent only its write.

**Cost.** A client whose first request is a write, or which has been idle for ten minutes, pays a round trip to its proxy, and a request of its token's rate. That includes each write of the command line.
The storefront pays nothing, since it reads and watches first. A write that is under way as a recovery ends, or is the first of a client that heard in the ten minutes before, can still get 410. Its outcome is then unknown, and the next write works.
