# Who gives way when a proxy is full

## The problem
Each user may have 16 connections, and a proxy of 512 MiB has 4,096. So 300 accounts, each within its limits, took them all, and kept them
awake with `/healthz`. The proxy then turned every newcomer away, the admin too, and removing the issuer closed nothing. In the same way 200 accounts took
all 3,072 streams. No limit for one account can cure that, since accounts are cheap.

## The choice
One small type, the ledger in `api/ledger.go`, knows who has most of something. Connections, streams and the memory of watched keys each have one, and when one of
them is used up, its ledger names who gives way. [The manual](../docs/operations.md#when-connections-run-out) has the rules. These options were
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
