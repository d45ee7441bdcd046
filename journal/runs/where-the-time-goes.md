# Where the time goes in a record sale

## The question, written before any machine was started
`record-sale` needs about 330 cores for its proxies alone, so 32 cannot play it. The last runs on 400 proxies, of d5a93777, said how long checkouts took, but not on what.

**On 400 real proxies, which stages make up a typical checkout and the slowest 1%, and what are the proxies doing meanwhile?**
One run answers that before the holder and the client path are rebuilt, and one more afterwards.
**Where does it break when pushed?** The second fleet also plays [the sale doubled](../../lab/plans/doubled-sale.json), with guest calls on. That asks 36,000 writes a second of one holder, and on 32 cores the other proxies fill first.

The fleet is the smallest that [the lab's rule](../../lab/README.md#over-many-machines) allows.

## At 96c9bee0, before that work
One run, with 400 proxies in 40 regions on 160 rented machines of six or eight cores, and 93 more for the load and its 300,000 watchers. It had TLS, shoppers' JWTs, fsync and the world's delays, and cost 171 core-hours.
All 44 million operations were answered, and the history passed its check. The sale runs in phases 2 to 4, and its holder is killed in phase 3.

```sh
bin/fletch-lab node workloads/record-sale.json --seed 9801 --trace-share 0.03 --machines 254 --generators 93 --watcher-generators 30 …
bin/fletch-lab time <(zcat journal/runs/reports/time/record-sale-400-96c9bee0.json.gz)
```

| | Measured | The limit | Times the limit |
|---|---|---|---|
| A typical checkout in the sale | 66 ms | 20 | 3.3 |
| The same outside it | 43 to 44 | 20 | 2.2 |
| Checkouts' p99 in the sale | 487; 530 with the kill; 427 after it | 250 | 1.7 to 2.1 |
| The same outside it | 301 and 264 | 185 | 1.4 to 1.6 |
| Processor time for an operation, in the sale | 606 to 620 µs | 153 | 4.0 |

A wait's limit is one round trip of `world.json`: to the event's region, or for a local event to the nearest other one, where the second copy must be. The figure is that quantile of those trips over the phase's checkouts.
It allows nothing for a sync, or for the 2 ms between two of these machines. The limit of processor time is that of [the floors](../costs-and-floors.md), which leave out watchers.

The stages are those of [a trace](../../docs/monitoring.md#traces). *Typical* is the mean of the tenth around the median. The proxies are ranked by the p99 of their requests that had a holder in their own region.

| Phase | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Offered; answered, a second | 239835; 238772 | 499908; 498130 | 499921; 500128 | 499814; 499918 | 219951; 223352 |
| Never answered | 0 | 0 | 0 | 0 | 0 |
| Shoppers' checkouts: median; p99, ms | 43.8; 300.5 | 66.5; 487.3 | 66.8; 529.7 | 64.0; 427.1 | 42.6; 263.6 |
| The generator's lateness: median; p99, ms | 0.1; 11.8 | 0.2; 25.2 | 0.1; 11.3 | 0.1; 27.2 | 0.1; 3.8 |
| Processor time for an operation, µs | 967 | 606 | 620 | 618 | 1101 |
| Traced checkouts | 9339 | 30797 | 30514 | 30659 | 6716 |
| **Their answered attempt: typical; slowest 1%, ms** | 38.9; 399.3 | 59.1; 546.9 | 61.5; 701.2 | 59.5; 567.1 | 40.1; 373.2 |
| `commit` | 30.4; 44.5 | 40.3; 69.0 | 40.8; 58.3 | 40.0; 65.0 | 30.2; 30.8 |
| `travel` | 7.5; 175.5 | 17.3; 292.1 | 19.1; 255.9 | 17.9; 248.2 | 9.2; 75.3 |
| `travel by courier` | 0.0; 126.0 | 0.0; 76.8 | 0.0; 48.2 | 0.0; 35.5 | 0.0; 87.6 |
| `read` | 0.0; 0.0 | 0.0; 0.0 | 0.0; 25.1 | 0.0; 150.0 | 0.0; 155.4 |
| `wait in queue` | 0.0; 0.1 | 0.0; 24.1 | 0.0; 148.0 | 0.0; 2.7 | 0.0; 0.6 |
| `accept` | 0.4; 17.5 | 1.2; 21.0 | 1.4; 9.0 | 1.3; 26.9 | 0.5; 2.0 |
| `unanswered try` | 0.0; 13.4 | 0.0; 1.7 | 0.0; 116.4 | 0.0; 4.5 | 0.0; 0.0 |
| `move out` | 0.0; 12.6 | 0.0; 40.4 | 0.0; 25.4 | 0.0; 15.0 | 0.0; 13.3 |
| `move in` | 0.3; 4.0 | 0.2; 13.1 | 0.1; 8.9 | 0.1; 4.0 | 0.0; 7.4 |
| `wait for holder` | 0.0; 4.0 | 0.0; 4.3 | 0.0; 1.9 | 0.0; 11.5 | 0.0; 0.0 |
| `replay receipt` | 0.2; 1.4 | 0.0; 1.3 | 0.0; 3.8 | 0.0; 3.1 | 0.0; 0.4 |
| `run` | 0.1; 0.1 | 0.1; 0.0 | 0.1; 0.0 | 0.1; 0.0 | 0.1; 0.0 |
| `wait for window` | 0.0; 0.0 | 0.0; 2.5 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 |
| `wait to run` | 0.0; 0.0 | 0.0; 0.4 | 0.0; 0.4 | 0.0; 0.7 | 0.0; 0.0 |
| `route` | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.1 | 0.0; 0.3 |
| Where the slowest stayed longest, ms | osaka-3, 14.1 | osaka-4, 91.5 | osaka-8, 200.6 | osaka-8, 22.9 | bogota-4, 12.5 |
| **A proxy's regional p99: half; 90%; last, ms** | 84.3; 151.9; 1026.4 | 122.3; 290.4; 897.8 | 177.9; 454.8; 1082.5 | 207.5; 425.7; 1516.6 | 77.1; 160.3; 451.9 |
| Cores computing: the first 90%; the last 10%; the highest | 0.40; 0.36; 0.59 at buenos-aires-10 | 0.53; 0.54; 1.78 at osaka-4 | 0.54; 0.59; 1.34 at osaka-8 | 0.55; 0.54; 1.31 at osaka-8 | 0.42; 0.43; 0.66 at delhi-4 |
| Cores in the kernel, for sockets and files | 0.18; 0.19; 0.27 at santiago-5 | 0.22; 0.25; 0.50 at osaka-4 | 0.23; 0.29; 0.46 at osaka-5 | 0.22; 0.25; 0.45 at osaka-5 | 0.19; 0.21; 0.29 at jakarta-4 |
| Threads that wait for a core | 0.27; 0.43; 1.18 at virginia-2 | 0.66; 1.08; 1.94 at seoul-1 | 0.65; 1.29; 1.80 at virginia-1 | 0.64; 1.18; 2.05 at madrid-1 | 0.24; 0.35; 0.65 at ohio-3 |
| The serial thread is busy | 0.21; 0.24; 0.33 at bangkok-10 | 0.34; 0.40; 0.98 at osaka-4 | 0.37; 0.46; 0.77 at osaka-8 | 0.37; 0.45; 0.71 at osaka-8 | 0.26; 0.28; 0.40 at warsaw-1 |
| A sync is under way | 0.67; 0.79; 0.93 at los-angeles-4 | 0.80; 0.77; 0.93 at los-angeles-4 | 0.80; 0.78; 0.92 at tel-aviv-3 | 0.81; 0.78; 0.91 at tel-aviv-1 | 0.72; 0.75; 0.93 at dubai-5 |
| Stolen by the host | 0.20; 0.43; 0.73 at taipei-4 | 0.15; 0.27; 0.75 at taipei-4 | 0.13; 0.18; 0.70 at taipei-4 | 0.12; 0.21; 0.70 at tel-aviv-3 | 0.13; 0.16; 0.68 at tel-aviv-3 |

### What it shows
**The fleet mostly waits.** Nine proxies in ten compute for half a core and spend a fifth of one in the kernel, of the 2.4 that each has. A procedure is 0.1 ms of a checkout's 59.
The rest is 40 ms of commit, where the network needs 20, and 17 ms of travel inside a region, which includes the witness. A sync is under way at each proxy for four fifths of the time, so an entry usually waits for the one before it, at each of the disks in its way.
Threads also wait for a core about as long as they run. So a typical checkout needs fewer syncs and wake-ups in series, and not cheaper code.

**The last ones were last for four reasons.**

| | How it shows |
|---|---|
| Distance | Travel is 369 of the slowest checkouts' 547 ms in phase 2, against round trips of 250 |
| More work | The holder's thread is 98% busy, and the slowest spend 92 ms there. Checkouts pass its queue, so holds pay: their p99 is 5.1 s, and 8.0 s with the kill. Their longest wait, 15.5 s, misses the goal of 10 |
| A fault | In phase 3 the slowest lose 116 ms to a try at the dead holder, and 148 in its successor's queue |
| Slower machines | The 93 proxies whose hosts took over a quarter of their time had a regional p99 of 193 ms, against 110 to 121 for the others. The six last in phase 2 were two on a machine that lost 75%, two of their neighbours, the holder's neighbour, and one that lost 27% |

In phases 4 and 5 the slowest also spend 150 ms in `read`. That is probably the early rejection of a checkout whose block has sold out, which reads across the world first. Shoppers' figures leave rejections out, and traces do not.

**The traces flatter.** They time the attempt that was answered, from when its proxy read it. A shopper's median is 5 to 7 ms longer in the sale, and the generator was late by up to 27 ms at p99.

Three runs of d5a93777 left up to 119,098 operations unanswered. The windows have been [rebuilt](../true-windows.md) since, but these were other hosts, so one run does not show how much of the gain is theirs.

## At 64aafc71, after that work: the sale collapsed
The same shape and command, with seed 9802, on other hosts. Guest calls were off. **There is no table and no checked history,** since the run was stopped after three minutes of resolving unknown outcomes. These are the lab's lines of progress, five seconds each.

| Phase | Answered, thousands a second | Checkouts' p99, ms | The same at 96c9bee0 |
|---|---|---|---|
| 1, before the sale | all | 256 to 279 | 304 to 470 |
| 2 | 505, 501, 474, 457 | 724 to 1,218 | 431 to 609 |
| 3 | 488, 489, 482, 451 | 3,444 to 10,624 | 431 to 512 |
| 4, just after the kill, which came 15 s late | 416, 385, 382, 372 | 2,435 to 13,777 | 431 to 558 |
| 5, after the sale | 245, 249 | endless | 279 |

1.57 million operations were still without an answer 30 s after the load had ended.

**What was seen.**
- The holder's machine lost 41% of its time over its life, and the other three in its region 16 to 35%. The holder's own gauge showed 8% at the ends of phases 1 and 2, so that was uneven.
- Its thread was full from the start of the sale. It ran 13,000 calls a second of the 18,000 asked, and sent 49 MB a second abroad, through a tunnel that takes the same cores.
- Twenty seconds into the sale its rounds took 100 to 250 ms. It called itself unfit for slow links, and for a moment heard no other region. So did its successor, and so did it again after its restart.
- **The event came apart, and stayed so.** Four minutes after the sale its counter was in Singapore, its first block in Jakarta and three others in Seoul. Only the lab's retries were running, about 1,900 checkouts a second, and `fletch where` for the counter was refused.

**What is not known** is whether the code of 96c9bee0 would have held on these hosts. Nothing was run in turn, so a regression is not ruled out. Between the two, refused callers were asked back later, silent requests were sent again after 0.8 s, and dead voters were replaced sooner.
One quiet machine shows none. There `fletch-lab holder --rate 21000 --kill` had a longest checkout of 1.8 to 1.9 s at 107e07dc, and of 2.1 to 2.4 s at 8ec7f463, whose runs lost far more to their host.
One of the three newer runs still took 30 s to drain, which was not traced either.
Either way an overload outlasted its cause. The simulator should be asked first: a holder at 70% of the sale's demand, whose links fill, and a kill. Placement should not move a rush's objects apart because their holder is slow.

**The doubled sale was not played.** This fleet cost 407 core-hours. We wasted 111 of them: two machines of the load had not got their files, and we let the first try wait five minutes for them.

## Why did it collapse? The question for a smaller fleet
One machine shows no collapse, but it has neither 40 regions of origins at full rate nor links that cost processor time.
**With the same hosts and in turn, does 96c9bee0 carry a sale that cc0da9d5 does not, and what do guest calls change?**

[The sale alone](../../lab/plans/the-sale-alone.json) keeps the record sale's 18,000 writes a second on one event and its kill, and drops nearly all other traffic.
That needs 120 proxies, and a fifth of the cores. [Doubled](../../lab/plans/the-sale-alone-doubled.json), it is beyond any of these builds, which shows how each one fails.

### What it showed
120 proxies ran on 60 machines of three or six cores, with 24 more for the load. It cost 90 core-hours. The hosts were the worst yet: over their lives they withheld 4 to 66% of the time asked for, and a third at the median.
Each line is one run, in this order, and all but the last had one seed. The figures are of the three phases of the sale.

| | Writes a second on the event, in phase 2 | Never answered | Checkouts: median; p99, ms | The busiest thread | History |
|---|---|---|---|---|---|
| [cc0da9d5 with guests](reports/time/the-sale-alone-120-cc0da9d5-guests.json.gz) | 17,200 | 26,820 of 3.4 million | 219 to 238; 1,417 to 1,848 | not the holder's, which was under 64% | right |
| [96c9bee0](reports/time/the-sale-alone-120-96c9bee0.json.gz) | as many | 12,497 | 288 to 316; 1,360 to 12,118 | the holder's, 80 to 95% | right, but see the watchers |
| cc0da9d5 without guests | as many, until the kill | **1.09 million** | collapsed | | stopped unchecked |
| [cc0da9d5 with guests, doubled](reports/time/the-sale-alone-doubled-120-cc0da9d5-guests.json.gz) | **33,100** | 66,953 of 6.4 million | 247 to 284; 15,091 and more | the holder's, 66 to 86% | right, but see the watchers |

**The collapse came again.** At the kill, both other proxies in Osaka had called themselves unfit, since their host starved them. The shelf went to Seoul, onto the worst host of all, and after 12 s to three more holders within 6 s.
From then on nothing of the sale was answered, and 20 s after its end the backlog fell by 800 a second. 96c9bee0 was luckier in its successor. In the timed simulator it collapses too, and sooner, so this is no regression.
An earlier run of the same build and seed, with too few generators, did not collapse. The series killed its check, since we had set `--play-limit` too low for a line with `--lab`.

**With guests the holder is no longer the limit.** It took nearly twice the record sale, on a machine whose host then took about 1%.

**The tail was at the origins.** Four proxies on two starved machines refused up to half of their requests at the door, and the slowest 1% of checkouts stayed longest there. They said 429, after which a shopper stays, although their neighbours had room.
In the doubled sale a sick generator was also up to 26 s late, so its p99 says little about Fletch.

**The watchers' figures are void.** In all three reports most watchers lost their streams, while nearly all proxies of the first had called none stale. The two machines that played 10,000 each were full.
Two reports count 6 and 28 watchers as violations, since the lab blames a silent stream on its proxy. Each of those clients had said stale. Give a rented machine of three cores 5,000 watchers.

## With guests and the mended overload: the question for 400 proxies
Guest calls are now the default, a slow holder keeps its sale together, a full gate sends its overflow to a neighbour, and rounds are no longer put off on a machine with idle time.
One machine cannot play the whole sale, nor hosts that steal unevenly. **Is `record-sale` now carried, and where does its time go? And does `flapping-region` end, on machines like those on which it collapsed?** Each is played once, early enough to act on.

### At f9a68f21: right, but not carried
One run of `record-sale`, with seed 9803, on the machines of the first run. The watchers had five cores to a machine, and the four slowest of 65 generators were left out beforehand.
It cost 213 core-hours, so `flapping-region` was put off. All 43.7 million operations passed their check, but **708,351 were never answered.** [The report](reports/time/record-sale-400-f9a68f21.json.gz) gives this table.

| Phase | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Offered; answered, a second | 239858; 238731 | 500018; 496400 | 500047; 468193 | 500122; 445522 | 219820; 278838 |
| Never answered | 0 | 99 | 427172 | 279976 | 1104 |
| Shoppers' checkouts: median; p99, ms | 44.5; 314.0 | 88.2; 1180.8 | 147.8; never | 237.0; never | 74.9; 5033.5 |
| The generator's lateness: median; p99, ms | 0.1; 19.2 | 0.4; 215.4 | 2.9; 743.9 | 14.3; 3926.7 | 0.4; 3386.1 |
| Processor time for an operation, µs | 859 | 587 | 737 | 821 | 1013 |
| Traced checkouts | 9234 | 30522 | 27951 | 26377 | 7785 |
| **Their answered attempt: typical; slowest 1%, ms** | 37.0; 347.5 | 67.4; 769.5 | 80.6; 4052.8 | 113.5; 5514.9 | 69.1; 5575.0 |
| `commit` | 29.3; 24.8 | 44.0; 50.0 | 47.9; 265.3 | 54.6; 501.0 | 44.3; 204.8 |
| `travel` | 6.9; 173.8 | 21.5; 469.6 | 29.0; 1101.3 | 37.1; 1404.7 | 22.9; 827.5 |
| `unanswered try` | 0.0; 0.0 | 0.0; 65.8 | 0.0; 1310.2 | 0.0; 1696.5 | 0.0; 2296.4 |
| `route` | 0.0; 0.0 | 0.0; 23.2 | 0.0; 85.7 | 0.1; 186.5 | 0.0; 1662.0 |
| `wait for window` | 0.0; 13.1 | 0.1; 52.2 | 0.3; 55.6 | 16.5; 388.0 | 0.1; 99.0 |
| `travel by courier` | 0.0; 112.8 | 0.1; 13.6 | 0.3; 36.2 | 0.2; 0.0 | 0.0; 0.0 |
| `move out` | 0.0; 14.9 | 0.0; 28.8 | 0.3; 192.9 | 0.5; 794.1 | 0.1; 76.1 |
| `wait in queue` | 0.0; 0.0 | 0.0; 0.9 | 0.0; 783.3 | 0.0; 230.0 | 0.0; 167.4 |
| `run` | 0.1; 0.1 | 0.1; 1.5 | 0.1; 36.0 | 0.1; 68.6 | 0.1; 13.2 |
| Where the slowest stayed longest, ms | melbourne-7, 7.0 | osaka-6, 22.2 | oregon-5, 954.6 | oregon-5, 850.0 | oregon-5, 456.8 |
| **A proxy's regional p99: half; 90%; last, ms** | 84.7; 168.6; 755.5 | 183.4; 471.3; 1728.6 | 315.6; 768.6; 2293.7 | 439.4; 1154.1; 9701.2 | 799.1; 4921.5; 9793.5 |
| Cores computing: the first 90%; the last 10%; the highest | 0.35; 0.31; 0.69 at jakarta-4 | 0.49; 0.43; 1.08 at osaka-6 | 0.60; 0.56; 1.52 at santiago-5 | 0.66; 0.66; 1.50 at buenos-aires-9 | 0.49; 0.54; 1.57 at santiago-4 |
| Cores in the kernel, for sockets and files | 0.17; 0.17; 0.31 at melbourne-10 | 0.24; 0.24; 0.52 at osaka-4 | 0.27; 0.26; 0.51 at osaka-4 | 0.25; 0.25; 0.47 at tokyo-10 | 0.21; 0.23; 0.42 at tokyo-10 |
| Threads that wait for a core | 0.23; 0.40; 1.42 at melbourne-8 | 0.71; 1.21; 2.69 at osaka-3 | 1.35; 1.68; 3.32 at santiago-6 | 1.44; 2.05; 3.93 at sydney-2 | 0.64; 0.81; 2.38 at singapore-9 |
| The serial thread is busy | 0.22; 0.26; 0.37 at virginia-5 | 0.40; 0.41; 0.74 at osaka-6 | 0.45; 0.50; 0.77 at santiago-5 | 0.46; 0.52; 0.83 at santiago-4 | 0.36; 0.39; 0.70 at los-angeles-5 |
| Rounds are put off | 0.00; 0.02; 0.14 at melbourne-7 | 0.03; 0.12; 0.39 at osaka-10 | 0.12; 0.15; 0.36 at santiago-1 | 0.16; 0.19; 0.47 at osaka-2 | 0.07; 0.09; 0.48 at osaka-2 |
| A sync is under way | 0.38; 0.64; 0.81 at tel-aviv-8 | 0.64; 0.69; 0.82 at tel-aviv-6 | 0.55; 0.58; 0.86 at tel-aviv-6 | 0.52; 0.48; 0.78 at warsaw-9 | 0.55; 0.53; 0.75 at tel-aviv-6 |
| Stolen by the host | 0.24; 0.58; 0.81 at tel-aviv-7 | 0.23; 0.51; 0.79 at tel-aviv-7 | 0.17; 0.36; 0.81 at tokyo-9 | 0.16; 0.22; 0.80 at tel-aviv-7 | 0.24; 0.20; 0.85 at singapore-10 |

The limits are those of the first run. Before the sale a typical checkout takes 2.2 times its limit, as it did then, for 11% less processor time.

**The failover moved the sale.** A neighbour led its shelf 0.2 s after the kill. A second later the event left for Oregon, which suits its buyers a little better, and which a new leader's first few samples made seem much better.
Oregon's holder lost half of its time to its host, and the shelf was handed on four times in 36 s. Little of the sale was answered from then on. A sale now moves only for a gain that lasts, and not soon after a failover.

**It was worse than 96c9bee0 before the kill too,** with a p99 of 1,181 ms against 487. The holder was not full, and sent 18 MB a second abroad. These hosts took more: 39 proxies lost over 55% of their time.
They handed on their shelves and diverted their clients, and most refusals were theirs. But half of all resends came from the four regions of South America, where most proxies were healthy. We did not find the slow hop that they share.

## Does the sale now stay where it is?
Both mends were shown only in the simulator, with one seed each. **On 400 real proxies, is the record sale now carried through the kill?** Half of the same machines then play `flapping-region`.

### At 4402b22a: the sale stays, and the tail is the sick machines'
The same shape, with seed 9804, and no generator left out. The two runs cost 221 core-hours. All 44.3 million operations passed their check, and **41,877 were never answered.** [The report](reports/time/record-sale-400-4402b22a.json.gz) gives this table.

| Phase | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Offered; answered, a second | 239981; 238101 | 500271; 493442 | 499697; 499140 | 500237; 499081 | 219996; 229314 |
| Never answered | 12 | 9254 | 23057 | 9554 | 0 |
| Shoppers' checkouts: median; p99, ms | 53.5; 1047.3 | 106.1; 5886.1 | 102.4; 8832.0 | 91.8; 11190.7 | 54.7; 6476.3 |
| The generator's lateness: median; p99, ms | 0.2; 269.5 | 0.5; 3328.0 | 0.3; 7517.1 | 0.3; 10600.9 | 0.1; 5536.5 |
| Processor time for an operation, µs | 845 | 618 | 627 | 612 | 986 |
| Traced checkouts | 9538 | 30878 | 30911 | 30432 | 6829 |
| **Their answered attempt: typical; slowest 1%, ms** | 43.8; 362.8 | 81.0; 1436.9 | 84.4; 2248.9 | 78.6; 806.8 | 48.8; 583.4 |
| `commit` | 33.2; 46.5 | 48.1; 113.3 | 50.9; 124.8 | 48.2; 88.4 | 35.8; 64.3 |
| `travel` | 9.7; 148.2 | 26.4; 412.4 | 30.4; 554.1 | 27.5; 378.1 | 12.2; 261.1 |
| `unanswered try` | 0.0; 3.9 | 0.0; 63.3 | 0.0; 848.3 | 0.0; 16.6 | 0.0; 0.0 |
| `travel by courier` | 0.0; 123.4 | 0.2; 12.3 | 0.2; 3.3 | 0.2; 19.1 | 0.0; 40.5 |
| `wait for window` | 0.0; 10.4 | 3.8; 330.7 | 0.2; 100.8 | 0.2; 28.6 | 0.1; 16.3 |
| `move out` | 0.0; 19.4 | 0.1; 78.5 | 0.2; 69.9 | 0.2; 60.5 | 0.0; 31.8 |
| `wait for holder` | 0.0; 4.2 | 0.0; 78.3 | 0.0; 229.1 | 0.0; 26.6 | 0.0; 0.0 |
| `wait in queue` | 0.0; 0.0 | 0.0; 157.7 | 0.0; 67.5 | 0.0; 6.8 | 0.0; 1.2 |
| `run` | 0.1; 0.1 | 0.1; 8.2 | 0.1; 3.2 | 0.1; 3.2 | 0.1; 0.2 |
| Where the slowest stayed longest, ms | seoul-5, 10.5 | johannesburg-9, 190.2 | nairobi-6, 91.7 | melbourne-7, 84.5 | sao-paulo-3, 33.6 |
| **A proxy's regional p99: half; 90%; last, ms** | 111.6; 235.8; 541.7 | 223.8; 927.7; 2179.7 | 337.8; 1056.8; 5661.5 | 291.6; 573.9; 2710.2 | 125.1; 368.4; 2908.8 |
| Cores computing: the first 90%; the last 10%; the highest | 0.34; 0.34; 0.53 at milan-3 | 0.51; 0.58; 1.24 at osaka-3 | 0.53; 0.54; 1.12 at osaka-8 | 0.52; 0.49; 1.13 at osaka-8 | 0.38; 0.39; 0.67 at santiago-10 |
| Cores in the kernel, for sockets and files | 0.16; 0.17; 0.26 at sydney-5 | 0.24; 0.27; 0.48 at osaka-3 | 0.26; 0.25; 0.47 at mumbai-4 | 0.24; 0.26; 0.45 at tokyo-5 | 0.18; 0.18; 0.28 at frankfurt-4 |
| Threads that wait for a core | 0.16; 0.37; 0.99 at melbourne-6 | 0.82; 1.61; 3.14 at johannesburg-6 | 0.86; 1.17; 2.42 at sao-paulo-3 | 0.73; 1.46; 2.29 at sao-paulo-2 | 0.27; 0.41; 0.82 at sao-paulo-2 |
| The serial thread is busy | 0.21; 0.28; 0.54 at johannesburg-6 | 0.41; 0.50; 0.97 at johannesburg-6 | 0.46; 0.46; 0.80 at melbourne-6 | 0.46; 0.51; 0.90 at melbourne-7 | 0.33; 0.35; 0.58 at johannesburg-10 |
| Rounds are put off | 0.00; 0.03; 0.15 at johannesburg-6 | 0.06; 0.17; 0.55 at tokyo-10 | 0.08; 0.11; 0.43 at tokyo-10 | 0.06; 0.15; 0.36 at osaka-8 | 0.02; 0.04; 0.23 at melbourne-8 |
| A sync is under way | 0.45; 0.60; 0.88 at seoul-4 | 0.62; 0.60; 0.84 at toronto-10 | 0.63; 0.56; 0.81 at seoul-5 | 0.64; 0.61; 0.83 at seoul-5 | 0.53; 0.62; 0.79 at frankfurt-2 |
| Stolen by the host | 0.30; 0.47; 0.79 at tel-aviv-5 | 0.23; 0.34; 0.75 at tel-aviv-5 | 0.23; 0.26; 0.76 at nairobi-8 | 0.22; 0.41; 0.75 at toronto-10 | 0.27; 0.37; 0.79 at seoul-4 |

**The kill is survived.** The sale went to a neighbour and stayed there, and the fleet answered 499,000 a second through it. The holder's thread was 80% busy before the kill.

**The goal is still missed, and this run cannot say by how much.** The hosts of two generators took two thirds of their time, and the generators were up to 10.6 s late at p99, which the shoppers' figures include. The traces do not: their slowest 1% took 1.4 s in the sale, and 2.2 s with the kill.
Between 34 and 46 proxies had lost over 55% of their time at the end of each phase.

**What stands in the way.**
- **Far regions resend.** In both runs each region of South America that we saw among the worst sent 1,100 to 2,900 requests again each second, and most of its proxies were healthy. Those regions and Australia also had the busiest threads. [They are not the tail](#the-far-resends-were-not-the-tail).
- **A typical checkout in the sale has grown** from 59 ms to 67 and 81, over three fleets whose hosts took 15, 23 and 23%. Nothing was run in turn. The pacer now spaces fewer rounds on these machines, and more wake-ups may cost more there, so try that change alone.
- **The generators.** Time each one beforehand and leave out the slowest, as the last run did. It was late by 215 ms in phase 2, and this one by 3,328.

### `flapping-region` still collapses
It had 80 machines of six cores and 30 generators, as before. **878,968 operations were never answered,** against 1.8 million at d5a93777, and it had not recovered 39 s after the last fault. We stopped it while it resolved them, so it has no report and no checked history.

| Phase | 1 | 2: Osaka is slow | 3: it is cut off four times | 4 | 5 |
|---|---|---|---|---|---|
| Succeeded at the proxies, thousands a second | 106 | 104 | 97 | 99 | 89 |
| Refused | 4 | 5 | 32 | 35 | 66 |
| The thread of seoul-9 is busy | 0.68 | 0.93 | 0.99 | 1.0 | 0.98 |
| It runs, a second | 3,100 | 4,000 | 3,300 | 3,000 | 640 |
| It receives messages, thousands a second | 12 | 13 | 15 | 26 | **74** |

One of Osaka's two machines lost 70% of its time from the start. But the collapse was at seoul-9, whose host took only 7 to 10% during it. It held the hottest objects, and its thread was full from phase 2 on.
After the last fault it received 115 messages for each operation that it ran, and lost a quorum five times. So the windows do not bound what 400 origins send to a holder that has fallen silent. [The simulator shows](../a-weak-holder.md) that most such messages are retries.

### The far resends were not the tail
This is from the metrics and logs of the last two runs, in phase 2, before the kill. Pairs of figures are those of f9a68f21 and 4402b22a.

**South America resent because some shelf, anywhere, had a new leader.** That news puts every request in doubt, and a read without a window was then sent again at an age of 330 ms. From there a shared read takes longer than that.
Starved hosts caused most of the 26 and 42 changes of leader, against 11 at 96c9bee0. For each, São Paulo, Buenos Aires and Santiago resent 800 to 1,060 requests apiece, which is about 0.4 s of their reads of the sale.
Such a read only joins another batch, and its first answer still counts. The batches were counted too, though their retry sent nothing.

The simulator confirms it with [the sale alone](../../lab/plans/the-sale-alone.json), on 120 proxies, for 14 s and without the kill. Proxies stutter in turn, so that leaders change.
Its hops are quicker than the fleet's, so all that Osaka sends was delayed by 25 ms. The median read of the sale then takes 311 ms, as against 325 and 312 on the fleet. One seed each, and no history was checked:

| | Changes of leader | Resends | The sale's checkouts: p99, ms | Cores |
|---|---|---|---|---|
| Without the delay | 27 | 1,830 | 325 | 32.0 |
| Without the stutters | 0 | 0 | 403 | 28.7 |
| With both | 27 | 87,115 | 423 | 28.7 |
| With both, and a shared read is given twice its usual trip | 26 | 1,815 | 422 | 28.7 |

So the resends can be ended, and **that shortens no wait.** Nor are they needed to explain the threads. The median one of those regions was 0.44 to 0.48 busy, against the fleet's 0.40, with an eighth more reads and watchers at every proxy.
Apart from the holder's, the threads above 0.8 were on one machine in Johannesburg and one in Melbourne, whose syncs took 8 to 26 ms.

**The slow checkouts were near sick hosts.** As the proxies timed them, 1,990 and 18,550 of a million took over a second. In the first run, 71% of those were at the 67 proxies that lost over 45% of their time.
In the second, 55% were in Johannesburg, Nairobi and Cape Town, which have no part in the sale, and 5% in South America. The last two probably got Johannesburg's clients.

**A rule of ours prolonged that.** A starved proxy gave up its own shelf after 1.2 s at the median. But [it kept another's for 15 s](../fitness.md#a-hot-potato), lest a sale go round its voters.
Over the two runs, that held six shelves on bad hosts for 4 to 14 s after their proxies had called themselves unfit. None was the sale's, and three were in Johannesburg at once.
One of those had rounds of up to 830 ms, and an election that its holder won began the 15 s anew. On a bad host a stand-in should keep only a sale.
Two stories show that change, but **its gain is not measured,** since the timed simulator has no hosts that steal.

**The data neither blame nor clear the pacer.** More wake-ups would cost processor time, and an operation took 606, 587 and 618 µs in the three runs. Before the sale a typical checkout took 39, 37 and 44 ms.
In it the hosts took 16, 26 and 24% on average, but that is not all. These are the medians of the regional p99, among proxies that lost under a quarter of their time:

| Threads that wait for a core | 96c9bee0 | f9a68f21 | 4402b22a | Rounds are put off, in the last two |
|---|---|---|---|---|
| Under 0.4 | 106 ms | 150 | 148 | 1% of the time |
| Over 1.1 | 124 | 172 | 231 | 3 and 7% |

Both kinds grew slower, also those that hardly waited for a core, and whose pacing the change should least affect. A commit also waits for other proxies' hosts. Only runs in turn on one fleet can settle it.

Both changes are now in the code: 75ca8ecc for the reads, and [33be68d5 for the stand-ins](../fitness.md#only-a-sale-stays-on-a-bad-host). They were written anew, and only stories show them.

## Is the slower checkout ours? The question for a tenth of the fleet
A typical checkout in the sale took 59, 67 and 81 ms on three different fleets. No machine of ours loses time to its host as those do, so only rented ones can tell the code's share from the hosts'.
**On the same hosts and in turn, is b5aedd17 slower than 96c9bee0, and is the pacer's change why?**
[A tenth of the sale](../../lab/plans/a-tenth-of-the-sale.json) gives each of 40 proxies the load and the watchers that it has in the whole one.

### It is the hosts'
40 proxies ran on 16 machines of six cores, for 32 core-hours. The three builds took turns, with seeds 9821 to 9823. Every operation was answered, and all nine histories were right. [The reports](reports/tenth) give these figures for the sale.

| | Checkouts' median, ms | Their p99 | µs an operation | Stolen from the first 90% of proxies, % |
|---|---|---|---|---|
| 96c9bee0 | 53, 59, 66 | 261, 261, 356 | 630, 621, 601 | 9, 8, 21 |
| b5aedd17 | 43, 49, 41 | 247, 276, 284 | 564, 566, 565 | 10, 14, 11 |
| b5aedd17, whose pacer counts every wait again | 43, 53, 45 | 223, 289, 266 | 568, 544, 557 | 12, 21, 13 |

So the newer code is a quarter quicker at the median, and the same at p99. **We were wrong to suspect a regression,** at least at this size.
The pacer's change neither gains nor loses: even the old rule put rounds off for only 3 or 4% of the time. So we were also wrong that it explained the first fleet's waits.

[The runs of 0.4.0](the-proof.md#where-the-time-goes) have the next table.
