# Attacks
`fletch-lab attack` with its defaults, and `listing --size 2000000 --memory 2048`, once each. Each attack had a rented virtual
machine of eight cores and one disk, which held all 15 proxies, the neighbour and the attacker. Such machines differ in speed by up to
a factor of two. Each file joins the reports of the machines that shared a run.

- [first.json](first.json) is of commit 1c7f7c2. Two attacks were not withstood, and `fill-small` did not start. The attacker and the neighbour shared a process.
- [second.json](second.json) is of commit ead6d72, and all were withstood. [floods.md](../../../floods.md#on-rented-machines) and
  [memory.md](../../../memory.md#on-rented-machines) say what had changed.

## Giving way
[giving-way/](giving-way) has the runs of [giving-way.md](../../../giving-way.md), once each, on one busy machine of 32 cores. The `commit` of each file is the lab's, 3c4d312. The files named
`before-` ran the proxy of c4de399, with `--fletch`, and the others that of 3c4d312.

| Files | `fletch-lab attack` with |
|---|---|
| `before-connections`, `after-connections` | `crowd-connections crowd-strangers --memory 512 --size 300` |
| `before-streams`, `after-streams` | `crowd-streams --memory 512 --size 200` |
| `before-watch-large`, `before-strangers-600` | `watch-large`; `crowd-strangers` |
| `after-defaults` | `crowd-connections crowd-strangers crowd-streams watch-large`. The first two **missed** the limit on waits |
| `after-watch-large-6` | `watch-large --size 6` |

## A sale and receipts, attacked by valid accounts
Each ran once on each build, on one machine of 32 cores that was busy with other work (a load of 15 to 35). In the files named `before` the proxies were of c4de399, and `commit` is the lab's.
[The journal](../../../valid-accounts.md#measured) has the figures side by side.

| Attacks | Before | After |
|---|---|---|
| `sale-rejected`, `sale-rejected-crowd`, `sale-bought`, `sale-read` | [sale-before.json](sale-before.json) | [sale-after.json](sale-after.json) |
| `sale-hot-cart` | [hot-cart-before.json](hot-cart-before.json) | [hot-cart-after.json](hot-cart-after.json) |
| `crowd-failures`, `crowd-receipts` | [receipts-before.json](receipts-before.json) | [receipts-after.json](receipts-after.json) |

[sale-after-early.json](sale-after-early.json) and [receipts-after-early.json](receipts-after-early.json) are of the same changes before a rebase, and were withstood too. Their commits are not in the history, and nor is the lab's in `receipts-before.json`.

## Fair shares
[fair-shares/](fair-shares) has the runs of [fair-shares.md](../../../fair-shares.md). Each attack ran once with its defaults, alone or beside one other, on 20 cores of a machine that was busy with other work.
Each file joins the reports of several runs, and its `commit` is the lab's.

| File | The proxies | |
|---|---|---|
| [before.json](fair-shares/before.json) | c4de399 | none was withstood |
| [after.json](fair-shares/after.json) | e74266f | `crowd-args` and `crowd-small-args` **missed** the limit on newcomers' waits. The other eight were withstood |
| [after-busy.json](fair-shares/after-busy.json) | 2d1ccad | `crowd-connections` and `crowd-strangers` at once, at a load of 49. Both **missed**, by up to 8 ms |
| [admission-alone.json](fair-shares/admission-alone.json) | an early form of d49d6d4, which is not in the history | args did not yet count against the rate, and a deferred call shrank its window |

## After admission was rewritten
[new-admission/](new-admission) has the attacks of the last three sections again, once each, at d6064b8. They had 12 cores of a shared machine of 32, which was busy with other work (a load of 4 to 52).
The two with args ran one at a time, and the others up to three at once. Each file is named after its attack, which had its defaults. Those that end in `-512` had the smaller settings of [Giving way](#giving-way).
`watch-large --size 6` was not run again. Waits are p99 in ms, alone and then under attack.

| Attacks | Honest failures | What else was seen | Withstood |
|---|---|---|---|
| `sale-rejected`, `sale-rejected-crowd`, `sale-bought`, `sale-read`, `sale-hot-cart`, `sale-backdated` | 0 | the event was in Osaka all 200 times in each. Checkouts, at worst 29 → 37 | yes |
| `crowd-failures`, `crowd-receipts` | 0 | data took 25% and 71% of its share. Calls 46 → 56 and 47 → 89 | yes |
| `crowd-connections`, `crowd-strangers`, `crowd-streams`, each at both sizes | 0 | a newcomer's first read, at worst 6 → 48. The operator under `crowd-streams` 2 → 95 | yes |
| `crowd-args` | 0 | a newcomer's first read 3 → 130, and the operator 3 → 128 | **no**, as before |
| `crowd-small-args` | 0 | a newcomer's first read 4 → 123 | **no**, as before |
| `ids-backdated`, `ids-ancient`, `ids-postdated` | **385, 386 and 385** of the neighbour's 6,000 operations, where there had been none | honest accounts and bots were served alike, to within 0.1% | **no**, though the lab passes them |
| `watch-large`, `crowd-fleeting-watches` | 0 | a new watch, at worst 1 → 9 | yes |
| `crowd-made-up-watches` | 0 | a new watch 1 → 13. The proxies used 1.39 processors, and 1.16 when the crowd only read | **no**, by the limit on processors alone |

Under the `ids-` attacks the block's holder [diverts its clients](../../../../docs/overload.md) with a 503, whichever object they ask for. The neighbour sends a fifteenth of its operations there, and never tries another proxy, as a client would.
The reports say `ok`, since the lab judges only the shares in those attacks.

The made-up watches cost about what they did at e74266f, which was 1.37 processors. The reads that they are compared with took 1.16 in this run, 1.46 in that of `crowd-fleeting-watches`, and 1.43 at e74266f. So that figure varies by more than the miss.

Since 2de07d8 TLS handshakes wait at the door, so `crowd-failures`, `crowd-receipts` and, at both sizes, `crowd-connections`, `crowd-strangers` and `crowd-streams` ran once more at 951a4a2, with the same settings, three at once, at a load of up to 76 (the files that end in `-951a4a2`).
No honest operation, connection or watch failed, but `crowd-connections` at its default size **missed** the limit on waits: a newcomer's first read went 8 → 134 (6 → 48 at d6064b8), and calls, at 47.7 → 147.5, only just kept it.
The other seven were withstood, with a newcomer's first read at worst 9 → 50; one run on a busier machine cannot tell whether the door or the load caused the miss.

To tell the two apart, `crowd-connections` then ran four times at 2de07d8 and four times at d6064b8, alternately, on two machines of eight cores (the files that begin with `alternate-`).
Seven runs were withstood, with a newcomer's first read at 33 to 71 ms for 2de07d8 and 36 to 96 ms for d6064b8. **One run of 2de07d8 was not:** its shoppers met 99 failures, and waited up to 2 s.
That machine was already slow before the attack, with calls at 112 ms where they usually take 45. So an attack on a fleet with no time to spare is not withstood, and we cannot say whether it was before.
