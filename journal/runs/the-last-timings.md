# 23c43b2b beside the peers and its earlier selves

## The problem
The published comparison was of d5a9377, from before the fixes for safety and the work that won their cost back. It also left out the peers' applications, which do part of a holder's job.

**23c43b2b is not quite the final code.** 5ed3a3f2 then reverted [the lineup](../calls-that-are-no-guests.md), which acts only on a swamped proxy. So it may have touched the figures for saturated cores and for one holder.

## The method
Each series had a rented machine with 32 virtual AMD EPYC processors. It played three rounds, each with a new seed that all systems shared. In a round the peers and the older builds came first, and 23c43b2b last. Its lab played them all.
[The rows and commands](../../reports/README.md#one-machinecsv) are with the reports. No history that was checked had a wrong answer.

A rehearsal of the commands, with 6f26e2e7, met a host that stole 32 to 48%. On 40 regions Fletch then had a p99 of 888 ms, the regional PostgreSQL 1,201 and etcd 283, and a holder held no step from 40,000.
So each series began with 8 s of busy loops, and we would have changed a machine that lost over 12% in them. None had to be changed, and no run was repeated or left out.

## An ordinary day
| `peak` on 10 regions of 4 | Goal | 23c43b2b | 86c36ac3 | c9abdd3 |
|---|---|---|---|---|
| Checkouts' median, ms | 23 | 24.7, 24.9, 24.0 | 36.9, 35.5, 36.6 | 28.4, 30.7, 28.2 |
| Their p99 | 172 | 178, 178, 177 | 199, 194, 199 | 1,275, 6,214, 974 |
| Regional reads' median | 24 | 25.2, 25.3, 24.7 | 32.1, 31.1, 31.7 | 1.2, 1.4, 1.2 |
| µs an operation | 520 | 1,004, 1,002, 893 | 1,161, 1,109, 1,150 | 1,398, 1,371, 1,415 |

**All four goals are missed:** the waits by 3 to 8%, and the processor time by 72 to 93%. c9abdd3 confirms no read with a quorum.

| `peak` on 40 regions of 2, ms | 23c43b2b | One primary | One in each region | 86c36ac3 |
|---|---|---|---|---|
| All checkouts' p99 | **231, 220, 216** | 242, 242, 243 | 248, 239, 246 | 290, 287, 290 |
| Their median | 33.9, 32.1, 33.5 | 129, 130, 130 | **26.7, 26.7, 27.0** | 80.6, 82.4, 83.6 |
| Regional checkouts' p99 | 78.1, 58.3, 62.2 | 242, 242, 243 | **49.1, 49.1, 49.5** | 158, 165, 159 |
| Their median | 33.4, 31.8, 32.8 | 129, 129, 130 | **26.5, 26.6, 26.8** | 79.2, 81.1, 82.1 |

The goal was to beat both PostgreSQLs in all four. Fletch beats one primary in all, and **the regional ones only in the p99 of all checkouts.**
**Wrong guess:** [the simulator](../an-ordinary-day.md#where-it-stands) had a median of 26.8 ms and a regional p99 of 50.3. The host stole at most 1.5% here, so that is not the reason. The 80 proxies use 20 of the 32 processors, and we did not trace where the 6 ms go.

## Saturated cores
To fit the time, two systems ran side by side, on 16 processors each: six for the servers, and ten for the load. The pairs were Fletch and 86c36ac3, etcd and one primary, and the regional primaries and c9abdd3. They changed sides each round.
So these figures cannot be set against [those of d5a9377](beside-the-peers.md), which had the whole machine.

| | The last step that held, a second | For each core-second | With the application | Checkouts' p99 in the checked run at that rate, ms |
|---|---|---|---|---|
| 23c43b2b | 30,106; 30,106; 26,880 | 6,734; 7,286; 6,744 | | 2,522; 3,946; 1,366 |
| 86c36ac3 | 26,694; 26,694; 23,834 | 6,433; 6,494; 6,475 | | 697; 485; 452 |
| c9abdd3 | 12,096; 15,173; 13,548 | 2,291; 2,693; 2,452 | | 526; 592; 598 |
| etcd | 21,280; 23,834; 26,694 | 4,473; 4,995; 5,342 | none; 2,833; 2,932 | none; 529; 1,000 |
| One primary | 19,040; 21,325; 23,884 | 3,440; 3,872; 4,192 | 1,870; 2,088; 2,260 | 20,029; 810; 1,211 |
| Regional primaries | 15,120; 16,934; 18,967 | 2,668; 3,067; 3,302 | 1,525; 1,762; 1,785 | 239; 88; 25,989 |

- **Both goals are missed.** Fletch does 1.04 to 1.12 times as much as 86c36ac3 with a core, where twice was asked. It does 1.3 to 1.5 times as much as etcd, or 2.3 to 2.6 with etcd's application, where three times was asked.
- **Fletch did not sustain the rate that its search found.** A step lasts 5 s, and the checked run 19. It served 28,102, 30,468 and 25,947 a second there, with waits far above the 512 ms that a step allows. 86c36ac3 did better at its lower rates, so the gain in the first column is not proved.
- Fletch's six cores were only 66 to 74% busy at that step. The peers' generator was late for 3 to 8% of the operations in six of the eight searches that left a report, so they may hold more.
- The host stole up to 12% in the first round of the peers and c9abdd3. etcd's checked run had then not ended after 200 s, and was stopped.

## One holder
`fletch-lab holder` began at `--rate 36000`, and at 17,000 for 86c36ac3, with seeds 65201 to 65203. All six histories were right, and nothing went unanswered.

| Writes a second | 23c43b2b | 86c36ac3 |
|---|---|---|
| The best step that held | 44,386; 48,041; 44,475 | 18,185; 21,429; 20,869 |
| The most served in any step | 46,291; 48,041; 48,438 | 20,460; 21,944; 22,542 |

In Fletch's first run the step of 42,000 fell just short, and the next held. Its runs had four to seven warnings about the measurement, whose text was not kept.

## The final code
A third series played 5ed3a3f2 in the same way, on another machine, with seeds 65301 to 65303. Every history was right, and nothing went unanswered. The host was busy in the first round.

| One holder, writes a second | 5ed3a3f2 | 86c36ac3 |
|---|---|---|
| The best step that held | 38,344; 41,846; 38,549 | none; 20,860; 19,739 |
| The most served in any step | 40,618; 46,456; 41,823 | 17,216; 23,511; 22,009 |

That is an eighth below 23c43b2b, while 86c36ac3 hardly changed in the quiet rounds. The two did not run in turn.
A fourth series, on yet another machine, set it beside b5aedd17, from before all these changes. It began at 38,000, with seeds 9870 to 9872, and every history was right.

| | 5ed3a3f2 | b5aedd17 |
|---|---|---|
| The best step that held | 43,184; 46,693; 44,113 | 41,163; 38,026; 42,981 |
| Core-seconds that the host withheld | 64; 38; 2 | 136; 67; 2 |

So the final code is no slower than that, and machines differ by as much as the gap. The manual has the span of its six runs.

`hot-block` and `baskets` had `compare --regions 40 --proxies 2 --scale 0.05 --seconds 0.2 --hold-for 5 -- --tls`. There was no time for the regional primaries or the older builds. [The rows](reports/peers/5ed3a3f2.csv) have more.

| | 5ed3a3f2 | etcd | One primary |
|---|---|---|---|
| `hot-block`: checkouts' p99, ms | **546, 248, 229** | 3,405; 2,385; 2,351 | 10,376; 7,251; 9,363 |
| – their median | 253, 124, 108 | 239, 235, 236 | 423, 348, 424 |
| – µs an operation, with the application | 1,213; 1,546; 1,544 | 725, 719, 729 | **704, 641, 707** |
| `baskets`: checkouts' p99, ms | 290, 288, 306 | 272, 281, 275 | **242, 241, 242** |
| – their median | **67, 59, 67** | 155, 163, 160 | 135, 131, 131 |
| – µs an operation, with the application | 2,257; 2,202; 2,135 | 952, 976, 941 | 990, 806, 896 |

The host stole 37% in Fletch's first `hot-block`, and 13% in PostgreSQL's first `baskets`. The generator was 10 to 21 ms late at p99 in the warm-up of four of Fletch's runs, and in two of PostgreSQL's `hot-block`.
