# Bots with valid accounts

Ticketing's attacker has many accounts, and keeps each within its limits. Two attacks of that kind worked at c4de399. One drew an event away from its buyers,
and the other filled memory with receipts.

## Drawing an event away
A call counted as demand for each of its keys when it arrived. One shopper's 76 checkouts a second, of 13 blocks each, therefore outweighed 200 honest ones of one block.

The statistics answer three questions, which had shared one count. They now have one each.

| Question | Decides | What a user's requests count for |
|---|---|---|
| How much work is the object? | the throttle, and what operators see | all of them |
| How many want it? | whether it stays put, and others come to it | one in two seconds, whatever its outcome |
| Where are they? | where it lives | one call in two seconds, once it has succeeded; a read for 1/32 as before |

A service token counts in full for all three, also when it is rejected. It stands for shoppers whom Fletch cannot tell apart, and it is its operator's own.

Each of the simpler rules was tried, as a mutation of `TestAnEventStaysWithItsBuyersWhateverBotsSend`, which attacks for 8 s.

| Rule | What happened |
|---|---|
| only leave out rejected calls | one bot had 99 parcels take the event abroad. Her cart looked as busy as the blocks, and Frankfurt outranks Osaka, so the blocks were lent to it |
| only count by heads | 160 accounts whose calls were all rejected moved the event to Frankfurt |
| both, but count all reads | she read her own cart until it was hot, and each of her few calls then borrowed the event: 14 parcels |
| count a service token as one | the event stayed in Osaka, though 20 of 21 checkouts came from Frankfurt |

Three more lost on paper. Not counting a rejection at all would make a block that is sold out look idle, and an idle object is carried to whoever needs it. Counting a call when it
arrives, and taking it back if it is rejected, leaves the calls that are under way counted, and a crowd always has many of those. Counting heads at the origin is multiplied by the proxies that she uses.

The first story passed without the fix. It had the usual five regions, where a commit in Frankfurt is so slow that the event stays anyway. The attack needs London.

**What is left.** A crowd whose calls succeed looks like buyers, and can outvote fewer honest ones. One user can still draw a quiet object, as she is meant to draw her cart. An object that
under eight users share never counts as busy, however often they write it. Follow-ups do not know whose they are, and still count as a service's reads.

## Filling memory
A receipt stays for five minutes, on five replicas. Three hundred accounts at 20 calls a second leave 1.8 million, and a proxy of 512 MiB has 160 MiB for all its data.

| A failed call leaves | Then | Now |
|---|---|---|
| its ID, fingerprint and first key, and a version for each key | about 60 bytes | the same |
| for an error in the procedure | its line, and 70 bytes that said why she is not told more | its line, and "failed". The API adds the rest |
| for `reject` | the reason, up to 1 KiB, which the procedure chooses | the same, since a retry must get it |
| for each absent key | a stub of 200 bytes and twice its key. The first key's lasts as long as the receipt, the others until the next sweep | the same. Each already cost a second of her rate |

A rejection must keep its receipt, or a late copy of the call could run. So it cannot be free for the cluster, and is now dear for its caller: it counts for five requests. Ten was the first choice, but
an honest buyer from allotments may hear "ask the block" and then "try again" seven times, which would use up most of what she may send at once.

That does nothing against calls that succeed, or against five times the accounts. So each origin also adds up what each user's writes have left behind, and under any pressure refuses those who hold most.

| Option, none built but the last | Why not |
|---|---|
| refuse at the holder, which knows exactly | its refusal is a receipt too |
| a fixed quota for each user | the lab's busiest honest shopper makes five calls a second, and a quota that lets her through lets a large enough crowd fill memory |
| refuse those above the mean | many light users pull the mean below her, and one very heavy one lifts it above the crowd |
| **spare those who hold least, up to an eighth of all that is held** | |

The eighth comes from the pressures: the others stop at 70%, and everybody suffers from 85%. Holdings are compared by powers of two, so an honest user who holds half as much as the bots may be refused with them.

**What is left.** Each origin counts for itself, and everybody may hold 8 KiB. So between 70% and 85% of 160 MiB there is room for about 3,000 fresh pairs of an account and a proxy, and a larger crowd gets
new objects refused for everybody. A larger budget raises that number in proportion. While a crowd keeps memory at 70%, everybody's writes of over 4 KiB are refused. Objects that users create are not counted.

## Measured
These are from [`fletch-lab attack`](runs/reports/attacks/README.md#a-sale-and-receipts-attacked-by-valid-accounts), once on each build, on a busy machine of 32 cores.
The sale had seven regions of two proxies, and 200 honest checkouts a second. The lab looked for the event 200 times in the 20 s of each attack.

| Attack | At c4de399: found in Osaka | Checkouts, median / p99, ms | Now: found in Osaka | Checkouts |
|---|---|---|---|---|
| `sale-rejected` | 19 | 156 / 166 | 200 | 22 / 25 |
| `sale-rejected-crowd` | 25 | 155 / 162 | 200 | 23 / 27 |
| `sale-bought` | 19 | 153 / 161 | 200 | 23 / 27 |
| `sale-read` | 200 | 23 / 28 | 200 | 22 / 25 |
| `sale-hot-cart` | 200, but it was lent | 22 / 166 | 200 | 22 / 26 |

`sale-read` did no harm even before, so `sale-hot-cart` was added. The receipts had three regions of two with 512 MiB each, and 300 accounts for 330 s.

| Attack | At c4de399: data, of its share | Shoppers' failures | Now: data | Failures | p99 of their calls, alone and under attack, ms |
|---|---|---|---|---|---|
| `crowd-failures` | 100% | 7,351 | 25% | 0 | 46, 52 |
| `crowd-receipts` | 100% | 8,178 | 71% | 0 | 43, 61 |

So the higher price alone withstands failed calls, and the crowd whose calls succeed is stopped where the pressure begins.
