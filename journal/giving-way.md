# Who gives way when a proxy is full

## The problem
Each user may have 16 connections, and a proxy of 512 MiB has 4,096. So 300 accounts, each within its limits, took them all, and kept them
awake with `/healthz`. The proxy then turned every newcomer away, the admin too, and removing the issuer closed nothing. In the same way 200 accounts took
all 3,072 streams. No limit for one account can cure that, since accounts are cheap.

## The choice
One small type, the ledger in `api/ledger.go`, knows who has most of something. Connections, streams and the memory of watched keys each have one, and when one of
them is used up, its ledger names who gives way. [The manual](../docs/security.md#when-connections-run-out) has the rules. These options were
weighed by reasoning, and not measured.

| Option | Why it lost |
|---|---|
| Lower limits for each account | the attacker needs more accounts, and honest browsers meet the limit |
| One ranking of all callers | a shop's own backend, with hundreds of connections, would be cut down to the size of one bot. So all users together are one rival of each service token |
| Places that only an admin may use | nobody knows that a connection is an admin's until it has been accepted. An eighth is kept for connections that have yet to show a token, and an admin who has shown hers is a small group, which gives way last |
| Connections without a token as one more rival | a flood that needs no account could then take half of the proxy from shoppers |
| Always take from whoever has most | an ordinary busy proxy is full of the parked connections of shoppers who have left. They have one each, and shoppers who are still there have two. So among those with four or fewer, the longest parked goes |
| Charge a watched key to one of its watchers | the payer of a popular seat map would go, then the next, and so on through all its watchers. They now share its cost |
| Remove the limits for each account | `--connections` is a setting that operators have, and it also bounds the operations that one user has under way. Half of the keys for one caller stays because a refusal comes before the core is full, and giving way only after |

A new stream displaces another only if that owner has at least two more. Otherwise honest watchers at a full proxy would displace each other for ever, where a 503 sends them to another proxy.

## Measured
One run each, of 20 s, with five regions of three, on a machine of 32 cores whose load was between 18 and 42. Before is c4de399, and after is 3c4d312.
[The reports](runs/reports/attacks/README.md#giving-way) have the commands. The waits are the p99 in ms of a new shopper's first read, alone and then under attack.

| Attack | Budget | Shoppers' and operator's failures, before | After | A newcomer's wait, after |
|---|---|---|---|---|
| `crowd-connections`, 300 accounts | 512 MiB | 292 | 0 | 12 → 23 |
| `crowd-streams`, 200 accounts | 512 MiB | 80 | 0 | 10 → 14 |
| `crowd-strangers`, 300 addresses | 512 MiB | 0 | 0 | 6 → 14 |
| `crowd-streams`, 400 accounts | 1,024 MiB | not run | 0 | 3 → 36 |
| `watch-large`, 256 values of 256 KiB | 1,024 MiB | 191 | 0 | 4 → 4 |
| `crowd-connections`, 600 accounts | 1,024 MiB | not run | 0 | 4 → 230, **missed** |
| `crowd-strangers`, 600 addresses | 1,024 MiB | 0, with a wait of 237 | 0 | 4 → 177, **missed** |

In all but the last two, every p99 of the shoppers and the operator stayed within 100 ms of what it was.

We had expected that room was all that a shopper lacked. But in the first trial of `crowd-streams`, whose output was not kept, the p99 of her news went from 98 to 205 ms, and of a new watch from 6 to 183.
The writer rests after a pass for as long as its writes warrant, and the crowd's heartbeats counted as writes. They no longer do.

## What is left
- **A crowd of 600 delays new connections by about 200 ms.** Nothing fails, and open connections are not delayed. By the prices of [the throttle](floods.md), the crowd's 10,000 health
  checks a second and its new connections ask for about all that the throttle gives. A newcomer then waits behind 600 addresses at each of her three or four turns. That is a matter of admission, and not of room.
  The two attacks keep their sizes, and so `fletch-lab attack` failed them until [the throttle was changed](fair-shares.md#a-newcomer-at-the-throttle).
- The bots of these attacks arrive over four seconds, and wait 0.8 s before they come back. A crowd that does neither would fill the throttle with fewer accounts.
- A value's size is known only once the core has it. So a caller who keeps asking for large values can fill the core's room for a moment, before it loses its streams, and a new watch may then get 503.
  None did in two runs. The ledger also knows only this proxy's own streams, and not the subscriptions of other proxies.
- A crowd with no more connections for each account than a shopper has cannot be told from shoppers. At 512 MiB that takes about 1,800 accounts.
