# Telling a slow link from a silent proxy

## The problem
A client took a second without an answer for silence, and sent a copy. On a slow link the copies then starved each other ([bug 252](bugs/bug-252-copies-share-a-slow-link.md), [294](bugs/bug-294-more-copies-on-a-slow-link.md)).
Each rule against that broke the way past a silent region ([263](bugs/bug-263-large-put-fails-with-a-silent-region.md), [278](bugs/bug-278-three-silent-proxies-use-up-a-short-timeout.md)). Six attempts failed, since all guessed from the same lack of news.

## The options
- **What the client's kernel knows** had been tried. A relay acknowledges everything at once, a paused proxy's kernel does too, and `fetch` shows none of it.
- **Interim answers (102) on the same connection** would not queue behind the upload. `fetch` hides them, and Python's library takes them for the answer. Not built.
- **The pings of a multiplexed connection.** The API stays HTTP/1.1, and a browser hides those too.
- **Ask the proxy, on another connection** (chosen). Only the proxy knows how much has arrived, and any HTTP library can ask. [docs/clients.md](../docs/clients.md) has the rules.

Three of the rules each come from a case in which the plain idea fails on paper:

- *Progress counts only at a pace that would finish in time.* Otherwise a path of 3 kB/s to the nearest proxies would hold a client for ever, as the attempt with `/readyz` did.
- *A large copy first probes its own proxy.* On a link with a deep queue, the news of progress is seconds late. That probe is delayed as much, so the two can be compared.
- *A proxy that was never heard is not probed.* When a proxy dies, its shoppers all wait in their next proxy's lobby. A probe would double their handshakes.

The probe first took a token. But any request with a token that is no operation waits for a proof from the atlas's voters, and two tests rightly refused an exception. Without a token it needs no preflight either.

## The finer rules
The manual leaves these out. The times are for the default of `HedgeAfter`.

- A far proxy gets two of its round trips before the probe, and four for it. A probe that is answered is repeated each second.
- A proxy that the client has never heard from is not probed. It counts as silent after 3 s, unless another shows the cluster to be busy.
- A proxy that answers nothing but probes ceases to count among the three that may wait, after two fifths of the timeout.
- For an admin's command, a step of a restore or a read of a feed, the proxy is probed after 2 s, and all others if it has not answered in 1 s more. A second later, one that has answered gets a copy.
- With `?id=` and an operation ID, a probe tells how much of that body has arrived. Behind a balancer it may reach another proxy, and nginx passes no body on until it has all of it.
- A watch's request stays open for 9 s or a little longer, so it keeps its place at a proxy that admits a crowd. The client takes the stream that begins first.
- When a stream breaks, the client waits up to half a second, at random, before it opens the next. Operations do not wait, and so go ahead of a dead proxy's watchers.
- Before it makes an ID, a client asks a proxy for the time if its own clock has been set by over 10 s, or if its correction is over 10 s and more than 2 s old.

## Measured
`clients/scenarios.json`, with TLS and a real proxy behind a relay, one run each on a busy machine. Seconds until the answer:

| | Go | TypeScript | Python |
|---|---|---|---|
| 210 kB at 30 kB/s, one URL | 7.2 | 7.5 | 7.1 |
| four URLs: put | 7.4 | 7.6 | 7.2 |
| four URLs: get | 7.2 | 7.2 | 7.1 |
| four URLs, and a queue of 1.5 s | 7.6 | 7.6 | 7.3 |
| 105 kB, nine URLs, 10 s | 3.8 | 3.9 | 3.7 |
| 105 kB, 3 kB/s to the first three | 2.5 | 3.6 | 2.5 |
| to the first six | 5.5 | 6.7 | 5.5 |
| ten silent proxies, 15 s | 10.0 | 10.1 | 10.1 |

Probes took 5 to 14 kB of such a transfer, and up to 25 with the deep queue.

## What it costs
An operation that waits over 0.3 s, at a client that hears nothing else from its proxy, causes one probe, which may take a handshake. It costs the holder nothing.
A client whose own link is dead now tries all its URLs, one a second, where it stopped at three for a while.

A silent proxy is left after 0.5 s, where it was 1. Sooner is not safe for the cluster: a checkout from the other side of the world takes 0.25 s on a good day, and would be probed every time.

## What failed
Probing a proxy that was never heard, after 2 s. A tester sent 4,000 real clients with four URLs at proxies on one core. They dialled 38,000 to 43,000 times, where the first release's dialled 11,000.
Without that probe it is 14,000. The Go client now also ends a handshake whose request has been given up, which `net/http` would finish.

Giving each client its own time for avoiding a proxy, from 5 to 7.5 s, so that they would not return together. A watch behind nine silent proxies was then stale for 15 s, where its test allows 13.
Clients return with their next request anyway, which spreads them. So only watches have jitter, since they all notice a death at the same moment.

## No copy while the proxy shows life
A busy cluster still earned a copy after 1 s. In simulated surges of five times the capacity, callers without copies had 87% of it served, against 77%, and 89% of new requests were prompt 3 s later, against 6%.
That was with a gate that bounds time. With the old door, ending copies cured nothing.

So the probe is now repeated, a second after its last answer, and no copy leaves while it is answered. We did not make that endless. A connection that a router has forgotten looks just the same, and would
cost the attempt's whole 12 s. A copy leaves after 3 s, which is twice as long as an admitted request should wait. A proxy that could say whether it has a request would end the guess; it keeps no such list.

## `Direct` stays
It adds no capacity, but the first release documents it, and a Go or TypeScript program that sets it would no longer compile.
