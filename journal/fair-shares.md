# Made-up keys, dear args and false dates

Three more attacks by a crowd of [valid accounts](valid-accounts.md), each within its rate, and the loose end of [giving-way.md](giving-way.md#what-is-left).
In the first two, a request cost far more than the one request that it counted for. In the third, a client chose its own place in line.

All figures are of one run each, of 20 s, with five regions of three, on a machine of 32 cores that was busy with other work (a load of 15 to 67). Before is c4de399, and after is e74266f.
[The reports](runs/reports/attacks/README.md#fair-shares) have the rest. Waits are p99 in ms, alone and then under attack. They vary with the machine's load by a factor of two or more.

## Made-up keys
Each of 300 accounts watches 64 keys that do not exist. To judge that, the lab first has the same accounts read made-up keys at their full rates. The watches may cost no more.

| Processors used by all proxies | Without an attack | Reading | Watching |
|---|---|---|---|
| before, keeping each watch | 0.66 | 1.36 | **1.61** |
| before, hanging up at once and watching others | 0.65 | 1.35 | **3.09** |
| after, keeping | 0.93 | 1.43 | 1.37 |
| after, hanging up | 0.85 | 1.40 | 1.27 |

We had expected the kept watches to be the dear ones. But a feed outlives its last watcher by 2 s at each hop, and the limit of 64 counted only open streams.
By the first row, a watched key costs about 50 µs a second and a read about 120 µs.

| Option | |
|---|---|
| make quiet keys cheaper, by looking at a feed only when something is due | would save under half, by a profile, and would slow the turn to a new hub. Keys would still be free to make up |
| a lower limit than 64 | a key counts as absent until its first state has come, so no page could open a seat map that nobody else watches |
| **count absent keys against her rate** | chosen. One request a second for each, and five when its stream ends. It needs nothing of the core |

A key's watchers share its cost, so thousands can wait for one key to appear. The price is that a user can keep fewer than 20 absent keys of her own, where she could keep 64.
The margin in the table is thin. What is left is the accounts' first bursts, and refusing their 350 new watches a second.

## Dear args
Each of 300 accounts makes 19 calls a second whose args are `[{},{},…]`. With 8 KiB a call is [costly](costly-calls.md), and is tried for 0.3 ms before it is deferred. With 2 KiB it is just cheap.
Either way the crowd asks for more than a processor.

| Honest shoppers' waits | A call, before | After | A newcomer's first read, before | After |
|---|---|---|---|---|
| 8 KiB | 48 → 171 | 44 → 59 | 16 → 296 | 4 → 108, **missed** |
| 2 KiB | 81 → 910 | 46 → 144 | 45 → 686 | 6 → 188, **missed**, as is a new watch's 3 → 106 |

We had expected [admission](../docs/overload.md) to be enough, since it shares by bytes. With an early form of it alone, calls waited 520 to 560 ms, at a load of 63. It puts an honest shopper first in line,
but keeps the holder full, and all her steps are then slow. So the crowd must not be able to fill the holder. Each 256 bytes of args now count against a user's rate as one request, which is their price in a line too.
Charging a call's processor time would cover dear procedures as well. But every answer would have to carry it, and it would fine honest users for code that they did not write.

**Nothing fails, but both attacks still miss the 100 ms.** In a run that printed each slow request, all those of over 100 ms began in the first 0.8 s. The crowd then opens 1,200 connections, shows 300 new
tokens, and spends the five seconds of rate that each account may use at once. Until it has, no bot differs from a newcomer. A smaller burst would cure it, and would slow a page that loads.

## False dates
400 bots and 400 honest accounts overload one block, and differ only in the dates of their IDs.

| Calls served, honest : bots | Before | After |
|---|---|---|
| dated 5 s back | 2,506 : 67,017 | 52,239 : 52,026 |
| two minutes back | 2,497 : 112,553 | 62,576 : 62,360 |
| 54 s ahead | | 59,926 : 59,728 |

Admission cured that, since it never looks at an ID. But operations that wait for objects go by age, which keeps them from deadlock, and the age was the ID's date too. A backdated call went ahead of all waiters,
displaced one on a full shelf, and counted as late, which can move a busy object for good. A story shows the first (`TestAUserCannotGoFirstByBackdatingHerID`). The others were found by reading:
`sale-backdated` draws its event away on c4de399, but so does `sale-bought`, and once that had been mended the date gained nothing there.

A user's operation is now as old as its arrival at its origin. Any total order prevents deadlock, and an attempt keeps its age through the origin's retries. Her own retry starts afresh, unless it joins an attempt that is
under way. A service token's operations still go by their IDs, so that one with short timeouts gains on others as it retries. **A backend must therefore make its own IDs,** and not pass on those of its users.

## A newcomer at the throttle
The crowd of `crowd-connections` uses all of [the throttle](floods.md), and a newcomer waited behind 600 callers at each of five steps: the read, the request, the token, its signature and the route.

| Tried, in this order | What the slow requests showed |
|---|---|
| callers save up the turns that they do not use, and go first with them | the crowd's first arrivals are all ahead of her second connection, which waited 170 to 210 ms |
| the same in rounds of several turns, within which callers go in order of arrival | that was gone. But a crowd that grows slowly has had no turns when the queue forms, and is taken for newcomers for a second |
| turns without a wait count too | on a starved machine the bots are slow enough to pass for shoppers, and five waits still added up to 300 ms |
| one turn covers all the steps of a request | one wait, of up to 115 ms, while the crowd arrives |
| a late timer is made up for, by one burst at most | the throttle had given 0.45 of a processor on an idle machine, and now gives 0.50 |

Those were trials, in no commit and without reports. The last four are what the code does. We also let a request's further steps borrow a burst, so that they need not wait for a poll. One run of the attacks with args showed no gain, so that was dropped.

| A newcomer's first read | At 3c4d312 | After, at a load of 22 to 32 | At 2d1ccad, both at once, at a load of 49 |
|---|---|---|---|
| `crowd-connections` | 4 → 230 | 5 → 51 | 5 → 113, **missed** |
| `crowd-strangers` | 4 → 177 | 6 → 32 | 5 → 106, **missed** |

So they are withstood unless the proxy is short of a processor. The first 600 connections come within a quarter of a second, and ask for a little more than the throttle gives.
