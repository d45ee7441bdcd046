# Dated requests

## The problem
[Bug 67](bugs/bug-67-frozen-majority.md): a shelf's majority is frozen with all its clocks, the shelf is recovered, and the majority thaws while cut off. It served for the rest of its permit.
An expected failure showed it on every run. We had a proof that nothing could be done. It assumed that the voters see nothing from outside the freeze, and forgot the request.

## Where the date comes from
- *The operation's ID.* It costs no header, and old clients send it. But a retry keeps its ID, and the retry is just what comes after a freeze. Reads have none.
- *The client's wall clock.* A device that is a minute slow would defeat the check, and one that is fast would always wait.
- *Chosen: the cluster's time from the client's last answer, plus what has passed since.* It counts from when that request was sent, so it errs late, which only costs time.
  Only a shelf's answer teaches it, since a thawed proxy puts its old time on refusals.

A tester on real processes showed that this was not enough. A proxy that was frozen alone for 20 s passed on a right answer with its own time, 15 to 20 s behind, and the client dated its next requests by that.
So the answer now carries its shelf's time. And no time is told that would put a client back by over 2 s, since a whole shelf may lag after a freeze that nobody recovered.
We did not make the clients' reckoning only rise: one wrong time would then stay for good, and date their IDs too.

The origin takes the later of that date and its own time. Either clock may be the one that ran.

## What the date is held against
- *The origin's lease on the atlas.* That needs no new field: "my atlas was current at T, so nothing was revived before T + 10 s". But a thawed leader of the atlas renews the lease of an origin whose clock is right. Reasoned, and not built.
- *The permit's end, worked out by the holder.* That was the prototype. It has a hole: the holder's clocks have run, and it gets a permit from another shelf whose whole quorum was frozen.
  The holder then dates that permit by right clocks. `TestAPermitFromAThawedQuorumCoversNoLaterRequest` shows it on 30 proxies. The model missed it with seven proxies, since an island that large is a majority there, and finds it with nine (`BREAK_PASS_END`).
- *Chosen: the end is worked out by whoever earned the time, and travels with the permit.*

A tester then set three voters' clocks 55 s ahead before their freeze, and got a stale answer for a true date. So the end now goes by the earlier of the shelf's time and the median of all groups at its holder.
The atlas's known time would trust no clock at all, but it lags for hours after an outage, and every checkout would wait for a proof meanwhile. What is left is a holder most of whose groups are ahead, and a client that has its time from elsewhere.

## The proof, for a request without a date
| Who is asked | Undated read, where a dated one takes 20 ms | Why, or why not |
|---|---|---|
| the atlas's leader, after the answer (the prototype) | 40 ms next to that leader, and its round trip more elsewhere | its quorum may have been frozen too, and the atlas recovered |
| most proxies | 94 to 131 ms | always sound, but a message to every proxy |
| *chosen:* all voters of the origin's own shelf, beside the request | 24 ms in Osaka and Frankfurt, 51 ms in Virginia | it is the second source of permits, asked afresh. Most proxies are the fallback |

Those are means of ten reads in the simulator, on 10 regions of 4, except the prototype's. Writes differ by 1 to 4 ms. On 5 regions, where Virginia's third region is far, it is 154 ms against 94.
4 ms of each is the least gap between two heartbeats to a voter.

On ten real proxies, a tester measured these undated reads at the holder. Dated ones, and all of the first release's, took 23 ms at the median throughout.

| | Median | Longest |
|---|---|---|
| calm | 26 ms | 34 ms |
| one voter's links are 120 ms slower each way | 246 ms | 250 ms |
| a voter is killed, or a region | 134 ms | 437 ms |

The longest are from just after the death, when the proof first waits 300 ms for the voters.

A proof says that the origin's atlas lacks no loss, and not that some one shelf is alive. So it can begin before the shelf is known, all waiting requests share it, and it serves for listings, backups and [revocations](revocations-in-the-log.md) too.
For those it comes first, and replies from shelves that the atlas calls lost are dropped.

## Watches
A watch has no request to date, so its proxy's clock stands in. Our first guess was that checking the holder's answers would do. The simulator's checker then caught an old state that came along the tree, from a thawed proxy whose own check had gone by its own old clock.
So states that are passed on carry their sender's time and atlas. A watch whose own proxy was frozen is [bug 161](bugs/bug-161-late-stale-after-a-freeze.md).

## Messages
We first gated only answers, and wrote the messages of a thawed shelf into the bound. A tester showed what that meant: a call got 504, and its order reached the warehouse, even with a revoked token.
The holder could refuse a write that is dated past its permit's end. But an undated write would then wait for its proof before it ran, and not meanwhile, and a false date or a timer would still get through.
So the message waits instead, for a proof from after its commit. Answers and messages are the only ways out of a lost shelf.

## The gate hid other rules from their tests
Eleven older breakages began to survive: a holder without a permit, a freeze that goes unnoticed, a lease that lasts too long. The gate withheld each wrong answer, so no client saw it.
Those rules still matter, at cluster version 1 and for a client that was frozen too. Their tests now also look at what the holder itself sends, or use a change that is no revocation.

## What it costs
- A dated operation waits for nothing more. It has a header of 28 bytes each way, and a few bytes more between proxies. This is the second phase of `peak` in the simulator, on 10 regions of 4 at a tenth of its scale, in one run each:

  | | Before | After |
  |---|---|---|
  | regional checkout, p50 and p99 | 46.97 and 143.3 ms | 46.98 and 143.4 ms |
  | remote checkout, p50 and p99 | 179.4 and 308.3 ms | 179.9 and 308.3 ms |
  | bytes between regions, for each operation | 1,028 | 1,033 |
- An undated one waits as above, and causes up to four heartbeats, shared by all that come within 4 ms. That is curl, the first release's clients, and each client's first request.
- A message leaves one such round trip later. A backlog shares one proof.
- While a voter of its shelf is missing, a proxy with undated clients or new messages pings every proxy: at most four times a second among 400.
- With neither a whole shelf nor most proxies, an undated request is not served, and so a new client never learns the time. A tester met that with half of the proxies down. Since [bug 289](bugs/bug-289-two-clusters-outlast-the-cut.md) such a side serves nobody.
  What is left is a proxy that reaches the atlas's leader, but neither most proxies nor all voters of its shelf.
- None of this holds before cluster version 2.
