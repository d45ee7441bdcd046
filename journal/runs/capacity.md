# Capacity: from 3,300 operations a second per core to about 8,000

*The first choice below, of four processors, was overturned by [one-thread.md](../one-thread.md). The last section has the outcome.*

`peak.json --regions 5 --proxies 3`, raising `--rate` until `regional_checkout`'s p99 passes 3 floors, on the machine of
`reports/one-machine`. Trials are single runs with 7 to 12 s at the full rate; the last two lines had 15 s.

| Variant | Rate | µs an operation | p99 in floors | Regional reads' p99 | MiB |
|---|---|---|---|---|---|
| two processors, the usual heap (`--scale 0.2`; all others 0.1) | 60,000 | 277 | 3.48 | 50 ms | 259 |
| the same, saturated: 92,231 answered | 100,000 | 183 | 77 | 1,323 ms | 444 |
| four processors, 200 MiB between collections | 60,000 | 295 | 2.40 | 20 ms | 349 |
| the same | 70,000 | 258 | 4.18 | 50 ms | 328 |
| and up to 5 ms between rounds instead of 2 (the host took 39 s) | 70,000 | 231 | 12.4 | 204 ms | 329 |
| and that with two processors | 70,000 | 214 | 5.43 | 69 ms | 328 |
| **four processors, 112 MiB between collections**, three runs | 60,000 | 297, 299, 300 | 2.42, 2.53, 2.88 | 19, 22, 27 ms | 256 to 265 |
| the same | 70,000 | 260 | 4.28 | 49 ms | 272 |

**Chosen.** A proxy that uses over 0.75 cores gets four processors and more heap, until it falls under 0.6. That is for the p99, and
costs about 7% more CPU (the two lines also differ in scale). Longer gaps between rounds save CPU only beyond the limit on the p99.
With 200 MiB the holder in `follow-the-sun` reached 279 MiB; with 112 it had 188, in a run of half the length.

**Where it goes.** At 60,000 a second: system calls 29%, Go's scheduler 15%, allocation 11%, the procedures 6%, applying entries 7%.
The collector's workers had 16% with the usual heap, and under 5% with 200 MiB. Nothing of ours is large, so trimming copies in Raft or
in decoding cannot find a factor of 2.4, and we did not try. It would take fewer system calls and wake-ups for each operation.

**The machine matters.** Ordinary load costs 1,100 to 1,240 µs an operation on this idle machine, and cost 640 on a crowded one of the
same size. We suspect that waking an idle virtual processor is dear. Compare costs only within one machine.

## The stalls of 200 to 500 ms
Some runs on many machines showed them about once a minute. A proxy now logs every round and every sync over 100 ms. Nine runs of 40
proxies (`peak`, `hot-block`, `follow-the-sun`), 370 minutes of proxies' time, logged no sync and one round, of 109 ms. So here
checkpoints, Pebble and the collector do not cause them. The cause on those machines is unknown; the log will tell if it is a round or a sync.

## The second attempt: 6,900 to 8,300
"Fewer system calls and wake-ups" was right: see `one-thread.md`, and `core-costs.md` for the core's fifth. Rounds are now up to 4 ms
apart, and a proxy keeps to one processor until that is full. Each run had 24 s at its full rate.

| | Rate | µs an operation | p99 in floors |
|---|---|---|---|
| `a30d093`, EPYC | 60,000 | 275, 285, 294 | 28.2, 3.84, 2.33 |
| `ee89df8`, in turn with that | 70,000 | 144, 143, 132 | 2.56, 2.57, 2.50 |
| the same | 85,000 | 147, 137, 130 | 5.27, 2.78, 2.67 |
| `d193214`, Xeon (`reports/three-runs`) | 90,000 | 126, 123, 120 | 3.19, 2.83, 2.92 |

So a core serves twice as much, and meets the 8,000 in two runs of three on one machine and in none on the other. The profile is now
flat: the core has about a third, and sockets a quarter. Longer runs would cost more, as receipts build up for five minutes.

## With couriers: 6,500 to 7,200
[Couriers](../couriers.md) and a timer for each request came after that. These are all in `reports/couriers`.

| | Rate | µs an operation | p99 in floors | Regional reads' p99 |
|---|---|---|---|---|
| `59216cf`, EPYC, the one run that its host left alone | 70,000; 90,000 | 133; 137 | 2.41; 3.14 | 16; 28 ms |
| `5a01a24`, likewise | 70,000; 90,000 | 146; 139 | 2.94; 3.01 | 95; 99 ms |
| `413de01`, Xeon, in a slow hour | 70,000 | 154, 146 | 2.65, 2.59 | 96, 96 ms |
| `5a01a24`, the same | 90,000 | 167 | 11.8 | 149 ms |

So the target of 8,000 is missed, and couriers may have cost 2 to 10%; one clean pair cannot say more. They cut the p99 of all checkouts
at these rates from about 315 to 220 ms, and that comes first. The reads are their other price: at twelve or sixteen times the peak's load a proxy's busiest
events always have a pouch out, and a commit takes up to 94 ms in this world of five regions.
