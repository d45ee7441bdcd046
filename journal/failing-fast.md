# Failing fast: a backlog must not feed itself

All figures are from [the timed simulator](timed-simulator.md), one run each, without the history's check. None is from real machines.
Placement and [fitness](fitness.md) changed in the same hours, so each table says what else was in it.

## The problems
1. **A stranded shelf took healthy proxies with it.** Reads of it waited 10 s, four attempts to a shopper, until an origin had 16,384
   under way. That origin then said 429 to everybody. A 429 tells a client to stay, so it collected its region's whole backlog.
2. **After a failover the new holder got everything many times.** It handled 45,000 requests a second to run 2,000 to 4,000, and never
   cleared one cut's backlog before the next. The copies came from origins' retries and from clients that tried other proxies.
3. **Under `overload.json`, regional reads had a p99 of 250 ms.** We expected long rounds at the holder. Traces showed only reads of
   carts, which were abroad, waiting 450 ms in the hot holder's queue.

## Stranded shelves: warn, and send it anyway
Whoever sends a request on to a stranded shelf tells its origin (`origin/stranded.go`). That tries once by way of the bucket, in case
its arrow was old, and gives up after 0.7 s. A full proxy says 503.

The first design *returned* the request. But only the atlas's leader clears the mark "stranded", and operations are promised not to
need it. A shelf that came back while the atlas was down would have stayed refused. A warning only shortens a wait.

A write that has left ends as "unknown". To say "refused", the origin reads the objects first, as before, if one may be in a region with a
stranded shelf. We meant to narrow that to the shelf, and did not: arrows within a region are often old, and each miss is an unknown outcome.

A fifth of 60 proxies was dead for 27 s, which stranded one shelf. Nothing else was changed:

| | Over 1 s | Attempts again | Busiest proxy | Unanswered in 30 s |
|---|---|---|---|---|
| before | 4.83% | 460,000 | 2.0 cores, full | 13 |
| after, with `Retry-After: 3` | 4.14% | 191,000 | 0.6 cores | 204 |

A client that is told to stay away also finds the shelf's return late, hence the last column. We settled on 2 s.

With all of this file, `sudden-tenth.json` at 400 proxies stranded three shelves. In its third phase 1.58% waited over a second, and no proxy
used more than 0.7 cores. Checkout's p99 was 211 ms in the first phase and 212 in the last, and was back 6 s after the restart.

## Gates
An origin holds operations back while their shelf is silent, or says that its queue is over 200 ms long (`origin/gates.go`).
Answers let them through. What waits there costs the holder nothing, and can truly be refused.

Options that failed on paper:
- **Refuse at once.** `Retry-After` is at least a second. A shopper whose own proxy was the holder asks another after one second,
  and would then wait two for a failover of 1.1. At a gate she leaves with the news of the leader.
- **Newest first in the holder's queue.** That keeps some waits short, but the copies still arrive, and taking them in was a fifth of the
  holder's time. The oldest would starve, and they decide the longest stall.
- **A window that follows latency.** Behind a slow link every answer is late, and the window would close for good.

`flapping-region.json` at 400 proxies and `--slowdown 1.4`:

| | Backlog at 56 s | Longest stall |
|---|---|---|
| before | 58,000, and 709,000 at 96 s | over 30 s |
| gates alone | 41,000, and 75,000 at 66 s, where we stopped it | over 16 s |
| and the next section, placement and fitness | 2,300 | 3.1 s |

So gates did not cure it: that holder was nearly full before the first cut. Checkout's p99 in the last run's five phases was 217, 635, 1,080, 575 and 283 ms. That run owes much to fitness, which had moved
the sale's shelf away before the cuts began.

What went wrong on the way:
- **Tokens were spent before the credit was asked.** Operations that were then refused brought no answers, so the gate stayed shut:
  56,000 needless 503s in 10 s of overload. Admission now comes first.
- **Under `pull`, gates closed on healthy shelves,** since answers never come from where an object was. `hot-block`'s p99 went from
  2.2 to 3.9 s. An operation now names only its origin's shelf there: 2.0 s.
- **Behind links that add 450 ms, gates opened too slowly:** 1,429 refusals. A gate whose holder is neither new nor behind now opens
  at the first answer: 163. The longest stall is still worse than without gates, 6.3 s against 5.2.

## What only passes through does not queue
We then counted what the busy holder received. Up to 17,000 a second were reads of objects that had left it. They waited 2.5 s in its
work queue to be forwarded, and so came again from other proxies. Forwarding is as cheap as queueing, so it is now done at once.
With 100 proxies at `--scale 0.7` and gates in both, the backlog 7 s after the second cut was 110,000 before and 5,800 after.
Some of that is luck, since the hot objects ended up on another shelf. A request that has queued for 1.5 s, or past its deadline, is dropped.

A proxy that is cut off ends its requests. It used to send them all when it was back, long after their clients had been served elsewhere.

## A steadier throttle
The credit rose by 15% and fell by 8% every 100 ms, but its effect shows 300 ms later, so it swung. While work waits, what gets done *is*
the holder's capacity. The credit is now that, less a part that grows with the queue. In a model with a delay of 200 ms the longest wait
fell from 467 ms to under 100. Older operations may draw credit a little early, so that nobody loses the lottery many times.

| `overload.json`, `--slowdown 0.6` | `regional_read` p99 | `regional_checkout` p99 | Runs a second at the holder |
|---|---|---|---|
| 40 proxies, before | 258 ms | 2.55 floors | 26,600 |
| 40 proxies, after | 22 ms | 2.62 floors | about the same |
| 400 proxies, after | 4.1 ms | 1.53 floors | 28,300 |

At 40 proxies every one has enough clients to [space its rounds](rounds.md) by 4 ms, and that is what remains.

## What is left
- A shelf was called stranded only after 6 to 7 s, and until then reads waited. [Its voters now say so](outages.md).
- **Clients alone can still drown a region.** With 100 proxies at `--scale 0.8`, Osaka's shoppers and their retries brought each of
  Tokyo's proxies 10,000 requests a second. Reading those left no time for the peers' sockets, and it collapsed with and without
  gates. That is several times a proxy's share of the peak. The cure belongs in the shell: [read peers first](peers-first.md).
- Silent takers are still offered up to eight parcels again every 400 ms, which was a twentieth of a flooded holder's time.
