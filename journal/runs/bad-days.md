# Bad days at 400 proxies: where we stand

The decisions are in [rolling-deploys](../rolling-deploys.md), [failing-fast](../failing-fast.md), [outages](../outages.md), [fitness](../fitness.md), [peers-first](../peers-first.md), [hot-holder](../hot-holder.md), and for placement
[crossing-once](../crossing-once.md), [evening-out](../evening-out.md) and [the-centre](../the-centre.md). Most were made in the timed simulator. This file holds them against real machines, and lists what is left.

**One collapse remains.** See [below](#the-collapse-that-remains), and [a-saturated-holder.md](../a-saturated-holder.md) for what we have learned and mended since this was written.
[going-home.md](../going-home.md) has later work on the drawn workloads.

Every figure is from one run, and the goals ask for the worst of three. The [first runs](reports/bad-days/README.md) had quieter machines and a generator that held Osaka's shoppers back.
The [second](reports/busy-hosts/README.md) had later code, a stricter generator, and hosts that took up to half of a machine's time. So the two columns do not compare the code. Every history was right.

| Workload | Goal | First runs | Second runs, on busy hosts | |
|---|---|---|---|---|
| `flapping-region` | p99 at most 1.5 s in the slow phase; no stall over 5 s; recovery | 1.1 s; 5.02 s; recovered | **collapsed four times of four.** Only one run has a report, and it had collapsed 14 s before its first fault | **missed** |
| `overload` | reads 20 ms and checkouts 2 floors, beside 24,000 sale writes a second | 18.9 ms; 2.24; 13,000 | **collapsed;** not run since the mend | **missed** |
| `rolling-deploy` | p99 within 1.5 times that before; none over 3 s | 321 against 311 ms; 2.0 s | 666 against 470 ms; 7.9 s | **missed** in the second |
| `sudden-tenth` | at most 3% over 1 s; the last phase within 1.25 times the first | 2.2%; 215 against 221 ms | 2.3%; 246 against 254 ms. 85,858 operations went unanswered | met |
| | attempts on stranded shelves end within 1.5 s | 10 s | the longest attempt of any kind took 5.0 s, and 8,767 operations had one of over 1.5 s | **missed** |
| `baskets` | p99 at most 400 ms | 311 | 405 | **missed** in the second |
| `watched-sale` | the sale's p99 at most 100 ms | | 122 | **missed** |
| a stuttering holder | after 5 s, the sale's p99 within 1.5 times its usual | | 272 against 266 ms, with a rule that was [changed since](../fitness.md#a-hot-potato) | met |
| `holder-loss` | stalls of at most 1.5 s | | 1.39 s | met |
| `peak` | no checkout over 750 ms | 981 | 578 | met in the second |
| `gridlock` | the same | | 922 | **missed** |
| `hot-block` | the same | | 5,235, while a generator was 0.4 s late | **missed** |
| `global-on-sale` | the same | | 6,226, from a throttle that has been raised since | **missed** |

Not run on real machines with this code: drawn workloads, and `churn`, which last met its goal at 014f388. In the slow part of `rolling-deploy` the worst region was Ohio, and there were six elections. That report has no figure for stolen time, so we do not know whether its host was to blame.

## The collapse that remains
[slow-region.json](../../lab/plans/slow-region.json) shows it in 30 s, on some machines. Osaka, the busiest region, is slowed by 150 ms. Its shelves move to Tokyo and Seoul, and its shoppers follow. From the third second the sale gets
next to nothing done, a fifth of all operations go unanswered, and that lasts for as long as the load does.

The slow region is not the only cause: `flapping-region-400-1` collapsed in its fourth second, and its first fault came in the eighteenth. Of the runs below, only three [trials](reports/busy-hosts/README.md) have reports.

What we know:
- **It depends on the machines.** It came in five runs of five while those regions had one set of machines, and in neither of two on another set. There the slow phase still had a p99 of 3.2 and 4.2 s.
- **Those three machines were 76 to 81% busy, and no proxy on them was.** The busiest used 0.64 of a core. One of the three also lost 16% of its time to its host.
- **It is not placement's new rules.** It came without the centre, and without the rule for late operations.
- **The simulator recovers,** even at `--slowdown 2.2`. It has no TLS handshakes, no limit on connections, and no host that takes time from a machine that asks for more.
- A profile of one of Tokyo's proxies had a fifth of its time in handshakes, and a sixth in the core.

Two suspects, neither proved:
1. **The throttle takes any lag for the hot object's doing.** On a machine that is busy for other reasons it cuts the sale to its least credit, which cures nothing and makes a backlog. 188,000 attempts were refused so.
2. **New connections.** A proxy admits 600 to 1,000 handshakes a second, oldest first. Shoppers who turn to another proxy each need one, and a generator that is out of connections closes old attempts to make room: 4.3 million times in one run.

The next step is to give the simulator those three things, and so get a collapse that can be replayed.

## Drawn workloads
Of 200 pairs in the simulator at 10 × 4, at 84ec94b, 187 passed. Nine were still over 1.5 times the undisturbed p99 ten seconds after the trouble (1025, 1072, 1073, 1126, 1129, 1153, 1164, 1175 and 1196).
Four were stopped unfinished (1008, 1055, 1123 and 1195). No finished run gave a wrong answer. An earlier commit had 193, four and three, but the draws have changed since.

In the four that we traced, busy objects were being lent back and forth, or had not found their way home. Draw 1175 was [a collapse](../the-centre.md#a-collapse-with-idle-processors), and is mended. The 200 have not been played again. [going-home](../going-home.md) has the causes, the mends and what still fails.

## Known and left
- A shelf that retires gives everything to one successor, and shedding must spread it afterwards.
- A partial cut that is under 3 s old can [trap objects](../the-centre.md#a-centre-that-is-out-of-reach) on their way to the centre, until it ends.
- The stories were played at 32 other seeds, and the newer ones at 24. Four failed at some, for faults of their own: three meant to hold up a message that a proxy had sent to itself, and one miscounted. They are mended, and showed no bug.
