# A basket crosses the ocean once

## The problem
With no fault at all, `baskets` had a checkout p99 of 600 ms on real machines and 490 in the timed simulator. Asking in parallel, the network
allows about 285. Traces showed no queue anywhere. A request went abroad with empty hands to *look* at its objects, chose a host, and
only then asked for the rest: two round trips in a row. Requests for an object that had been lent went after it, passed it on its way home, and came back.

## What we do now
- A request sees its objects in its own region first. If they are all on one shelf and light, and the rest seem to be in one region, it crosses with them.
- Otherwise it picks its host at once, and the host asks for everything together. If the host is abroad, the request sends those wants on its behalf, so that
  the objects cross at the same time as the request.
- Origins remember which objects are hot, so a sale's buyers never ask it to come.
- Reads, wants and requests for a lent object wait at its home, for at most a round trip and 350 ms.

| 400 proxies, checkout p99 | Before | After |
|---|---|---|
| timed simulator, `--seconds 0.3` (after: `--slowdown 1.4`) | 490 ms | 295 ms |
| real machines, the same traffic in `rolling-deploy`'s first phase, one run each | about 600 ms | 311 ms |

## What went wrong on the way
Nearly every step helped `baskets` and hurt `gridlock`, in which all objects are busy and must end up on one shelf. So we judged each on `gridlock`
at five sizes and on twelve drawn workloads too. Commit 60a2c61 has the first variants side by side, chosen by environment variables.
Figures are checkout p99 in ms, from single simulated runs of 40 to 100 proxies. Below about 15% their differences are noise.

| Tried | Result |
|---|---|
| Lend anything below 32 uses a second, since the delay to others stays under 400 ms | `baskets` 1,620, against 310 with a limit of 4. A sale that is lent in its first moments never looks busy, and is lent again. Dropped |
| Choose between two warm sides by their number of objects, also across regions | `gridlock` 15,000. Without one order that all operations agree on, objects trade places for ever. Kept within a region only |
| Count a read as 1/32 of a use in an object's rate | worse in two draws (857 and 767, against 711 and 634). Reads count in full for *whether* an object is busy, and 1/32 only for *where* it should live |
| Drop the rule that the shelf with more remote operations wins | two draws 841 and 926, against 732 and 716. The rule stays |
| Always visit, never ask two regions at once | `baskets`' remote checkouts 416, against 320. But it won where events had migrated, so a request now visits an object that has left the region of its name |
| Let messages chase lent objects as before | one draw 549, against 322 |

Our wrong guess was that `gridlock` suffered from waiting at home. It suffered from three other things, all about what a holder cannot see.
1. **Wants were not counted as demand,** and one want stands for all of a shelf's waiters. An object that sixty operations waited for looked idle. Now a want
   counts when it arrives, and the waiters when the object does.
2. **Wants outlived their waiters.** The object crossed an ocean for nobody, lingered 400 ms for a request, and went home, once for each stale want.
   Wants are now withdrawn. The longest checkout fell from 1.8–3.6 s to 1.5–1.8 s over the five sizes.
3. **Busy objects climbed the ranking of shelves one step at a time.** Two that have no reason to stay now go straight to the first shelf.

One rule went. A request that had waited a second with a busy object could drag any other to it. After a failover every request has waited a second.

## Where it stands
In `gridlock`'s steady state the p99 was then 215 to 300 ms, where it had been 210 to 490, but its first two seconds still had checkouts of 1.5 to 1.8 s.
[The centre](the-centre.md) takes it from there.
