# 300,000 watch a stadium

**The problem.** In `record-sale` each watcher has one block, and all come before the sale. A real page has the whole stadium, and shoppers keep coming. The goal for both was a lag under 1 s at p99,
also through the holder's death, for under a tenth of the checkouts' p99. `stadium-sale` has 300,000 watchers of 200 blocks at 200 proxies, and 2,500 more visit each second while 200,000 seats sell.

We expected whole values between proxies to be the limit. It was the visitors. Since [bug 66](bugs/bug-66-frozen-watcher.md), a proxy read each key for its own new watchers. So 200 proxies read 200 keys
as fast as the answers came: 110,000 reads a second, which took 85% of the holder before a seat was sold.

## Options
| | |
|---|---|
| one message that confirms many keys | the holder still looks up 200,000 keys a second, and that grows with the fleet |
| merge those reads at hubs | 40 regions still send 40,000 |
| read less often | every visitor waits for that |
| **let the tree prove a first state** | chosen. The root reads a key 20 times a second at most, however many come |

A published state already echoes a `Subscribe` that had arrived before its sender's own was sent, and so on up to the root's read. That is a chain of causes, with no clock in it. Bug 66 came from the *span* that is added to the echo.
So a first state now needs an echo from after the watcher came, and the span does not count. An own read had one more use: its proxy checked the shelf's permit by its own clock. A state now carries that shelf and permit, and gets the same check.
If no such state has come in 1.1 s, the proxy reads for itself as before. Until cluster version 2 it always does.
So it does for a small watch's keys that are new to it. Without that, a cart's first state took 186 ms at p99 beside `crowd-made-up-watches`, which failed that check. With it, it took 118.

Then the holder's death still cost too much, and the sale's peak as well. Three things were changed together, so we cannot say what each gave:
- After a second of silence every feed read for itself, just when the new holder had its backlog: 31,000 reads in one second. After an election they now give the tree 700 ms.
- A root's reads waited in the holder's queue. They no longer do.
- The simulator counted the writer's core as the holder's load, as real proxies [had done](changes.md#what-went-wrong).

## Figures
On the timed simulator, `stadium-sale --proxies 5 --scale 0.1 --seconds 0.4 --cores 20`. Each cell has the p99 of `sale_checkout`, and in brackets that of the same build without watchers. Failover got faster after the second row.

| | 3,000 a second | and the holder dies | 10,000 a second | worst lag p99 | worst first states p99 |
|---|---|---|---|---|---|
| own reads | 524 ms (288) | 1,445 (1,017) | 7,593 (418) | 808 | 9,413 |
| the tree proves | 299 (288) | 1,211 (1,017) | 411 (418) | 780 | 1,508 |
| the same, a later build | 306 (288) | 562 (476) | 527 (447) | 462 | 965 |
| the three changes | 287 (287) | 473 (470) | 375 (395) | 440 | 1,043 |
| the same, seed 2 | 288 (295) | 510 (484) | 360 (411) | 428 | 1,046 |

At 400 proxies and full length, with a fifth of the other traffic, the lag's p99 was 448 ms at worst, none missed a write, and the history passed. One simulated watcher stands for 58 there, and what a write costs comes from [one real proxy](changes.md).
Ten real proxies, on four cores with their generator, carried 1,200 such watchers and a twentieth of the sale through the death. The worst p99 was 451 ms, and none was missed. Nothing larger was run on real proxies.

**`record-sale` meets the goal for lag, and for checkouts only while the holder lives.** These ran at 200 proxies, with the whole sale and a twentieth of the other traffic.

| | before the death | in its phase | lag p99 then |
|---|---|---|---|
| whole | 370 ms (371) | 6,746 (3,376) | 522 |
| a later build, with the first phases cut to 11 s | 2,257 (2,890) | 1,887 (1,587) | 584 |
| seed 2 | 365 (366) | 1,838 (1,900) | 487 |
| seed 3 | 363 (364) | 2,044 (1,854) | 408 |

Its holder is nearly full without watchers, so the time to clear a backlog swings with a few percent of work. In the worst run 14,000 reads still reached it in one second. The lag's p99 also depends on the phase's length:
with 6 s in place of 20, an earlier build had 1,471 ms.

[The holder's death](watchers-and-failover.md) was taken up again later.

## Not done
Proxies still send each other whole values. With the subscriptions, that added 32 to 45 MB/s between regions, about 1 MB/s for each link, and took 2% of the fleet's time. Patches would save perhaps two thirds of the bytes.
