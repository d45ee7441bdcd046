# Overload: refusals must not feed on themselves

**The problem.** `overload.json` offers one block 40,000 writes a second. It should complete 12,000, while `regional_checkout`'s p99
at most doubles. **On one machine the second is not met, and the first only when the machine is quiet. On separate machines both are** (see the end).
Memory stays bounded, and the cluster recovers.

All runs had `--regions 10 --proxies 4 --scale 0.1` on the machine of `reports/one-machine`, where the ordinary traffic alone takes
18 of 32 processors. The trials are single runs at half length, so the sale's backlog lasts into the last phase. The host took
between 5 and 127 s of processor time from them, so small differences mean nothing.

| | Sale's writes a second, phases 2, 3 | 429s | `regional_checkout` p99 in ms, phases 1, 2, 4 |
|---|---|---|---|
| at first | 3,480, 772 | 2,972,170 | 78, 551, 157 |
| a line for the refused; rations only without spare time; more processors | 4,433, 3,183 | 762,755 | 72, 610, 80 |
| the busy share over 400 ms; a smoothed rate | 4,189, 2,489 | 760,737 | 74, 719, 87 |
| refused operations keep their luggage; crowds gone over less often | 3,442, 2,832 | 755,467 | 77, 562, 92 |
| **a lag of 12 ms instead of 5; full length, two runs** | 4,669 and 4,894 | 1.46 and 1.44 million | 73, 267, 73 and 73, 241, 71 |

Only the second line is a clear gain. A third run at full length lost 2,075 s to the host, and was cut off before its verdict.

## What was wrong
- **"Retry-After: 1" for everyone.** A backlog of 300,000 then asks 300,000 times a second. Refusing took the processors, the holder's
  rounds grew, and its ration fell further, to under 800 a second after the sale had ended. Now each origin keeps a line, as a count,
  and tells a refused client when its turn should come, up to 20 s ahead. A client that obeys can thus be out of patience before
  its third try: of the sale's million operations, 570,000 to 580,000 had no answer in 30 s.
- **Pauses passed for overload.** A trace of the ration showed it cut for every collection or lost time slice, which less work does
  not cure. The lag now counts only as the loop's busy share goes from 75 to 95%.
- **An old ID passed for gridlock.** An operation older than 2 s travels without its objects, so everything that came back after a
  429 waited at the holder for its cart, in a list that each round went over. We found that by reading, and expected it to be the
  cause. Mending it changed nothing measurable. It stays, as it saves those operations a round trip.

## What limits it now
A visit costs the holder's loop about 80 to 95 µs here, a third of it in the procedure. In a profile the loop had 0.33 cores while
it was rationing, so it must have spent most of its rounds waiting, probably for a processor. With 15 proxies and 2,000 other operations
a second, the same sale completed **11,619** writes a second, and `regional_checkout`'s p99 went from 97 to 354 ms. So a holder with
processors of its own is near the target, and its neighbours are not protected well enough. The generator was 0.6 to 1.1 s late at
p99 in these sales, which counts in the waits. Not tried: a gentler start (the first seconds have rounds of 400 ms, as the origins'
windows let 20,000 operations in), and running procedures off the loop.

**A false alarm.** In one of three `hot-block` runs, which also had a round of 109 ms, 685 attempts were refused, and
`sale_checkout`'s p99.9 was 1,230 ms instead of about 300. Its p99 was 273 ms.

## The second attempt
With [cheaper proxies](one-thread.md) the holder was near 12,000, and the neighbours no better off. So we had the generator print
`Server-Timing` for every slow regional checkout. There were three kinds.

1. **In the holder's region, 300 ms in its queue**, behind the whole world's visits. That region now has a line of its own
   (`proxy/intake.go`). A first version, in the shell, gained nothing while the other two hid it, and is `8224dda`.
2. **In other regions, 200 to 800 ms for a cart that was abroad.** That was the lab. A sale that had run out of fresh carts shared any
   that was in use, also those on which ordinary shoppers had seats on hold. It now shares only its own. **This changes the measure**:
   together with the first, it took the p99 from 412 to 203 ms on 20 proxies, and we did not measure the two apart.
3. **Everywhere, 20 to 60 ms a hop.** Up to 60 threads were runnable on 32 processors. Pinning the generator apart did not help
   (311 ms). Spacing rounds from 750 requests a second on, instead of 1,500, did: 137 to 146 ms and 15,000 writes a second, in a sale of 10 s.

A refused client is also sent away for no longer than the ration has lasted, so that a failover's rush does not cost it 20 s.

At full length the backlog of retries grows twice as large, and the machine is full again:

| | Sale's writes a second | `regional_checkout` p99 in ms: before, during, after | Seconds lost to the host |
|---|---|---|---|
| `a30d093`, EPYC | 3,859, 5,983, 4,678 | 384, 869, 2,973; 73, 409, 84; 88, 455, 71 | 543, 169, 248 |
| `ee89df8`, in turn with that | 9,542, 11,524, 12,421 | 71, 511, 78; 79, 316, 71; 70, 169, 70 | 341, 118, 2 |
| `d193214`, Xeon | 13,561, 10,472 (beside other work), 14,738 | 70, 194, 71; 72, 543, 71; 70, 235, 70 | |

The best is 2.4 times, against a limit of 2.

**It is the one machine.** With a region to each of ten machines and the load from five more (`reports/fleet`), the block completed
23,919, 28,991 and 29,039 writes a second. The p99 went from 71 ms to 87, 90 and 88, and back to 70. In floors it rose from
1.3 to between 2.5 and 3.0, since the regions with the shortest floors feel it most. No proxy had over 469 MiB.
Regional reads suffer more than checkouts: their p99 went from under 3 ms to between 239 and 357 ms. All of this was before
[couriers](couriers.md), which has the same sale on one machine with and without them.
