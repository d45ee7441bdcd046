# The on-sale at 400 proxies: where we stand

[Watches](../watches.md), [follow-ups](../follow-ups.md), [callers](../callers.md) and [allotments](../allotments.md) each have their own file. This one holds them against their goals, on real machines.
Unless it says otherwise, each figure is from one run on [busy hosts](reports/busy-hosts/README.md), and the goals ask for the worst of three.

| | Goal | Measured | |
|---|---|---|---|
| `global-on-sale`, allotted | the sale's checkouts: p50 at most 1.5 regional floors, p99 at most 3 | 1.53 and 3.38, or 33 and 82 ms. Ordinary regional checkouts in that run had 1.52 and 3.45 | **missed** |
| the same, exact | | 236 and 2,276 ms, at an earlier commit whose throttle fired needlessly | |
| `sell-out`, allotted, with a holder and a region lost | each seat sold once; "sold out" never false | 60,000 of 60,000 sold, and 226,432 true answers. The sale's checkouts had a p99 of 1.5 s, and one operation went unanswered | met |
| a million holds, with a holder lost | each released once; 99% within 2 s; checkout p99 within 1.5 times its usual | 1,027,055 of 1,027,055; late by 130 ms at p99; 261 against 244 ms. The sale whose holder died had 590 against 238 | met for all checkouts |
| 100,000 watchers | lag p99 at most 400 ms; none missed; at most 10% on checkouts | lag p50 220 ms, **p99 49 s;** none missed; 100 elections, and 160,435 operations unanswered. That is the better run. The other failed its check, and left 3,204,224 unanswered | **missed** |
| a backup at peak, with a holder killed | at most 60 s, and a quarter on checkout p99 | 10.9 s; 254 against 253 ms. Restored into 6 proxies, it balanced and fitted the history. **But it was [not one instant](../backups.md#it-was-not-one-instant):** `overlap_ms` is 48 | **missed** |

Not yet run on real machines: `hot-block` allotted, `sell-out` exact, watchers across a move and a failover, and JWTs.

We do not know why the watchers' run went so badly. The simulator gives a lag of 275 ms. Ten machines played the watchers, which may be too few, but that does not explain the elections.
There were 618,271 reports of `stale`, and a client that stays stale reconnects, so handshakes are a suspect here as in [the collapse of a slow region](bad-days.md#the-collapse-that-remains).
