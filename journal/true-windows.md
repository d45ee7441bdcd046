# Windows that are true bounds

## The problem
A window was meant to bound what a holder has to do. It leaked in four ways, and each leak had a rule of its own to limit the harm.

| The leak | The rule against it |
|---|---|
| Its signal was the longest wait in one work queue. A request also waits for its objects, and in every hop, move and commit of a full proxy | none |
| After 0.8 s a timer freed the place of a request that was still under way | a state "stuck", with four probes |
| The same timer sent the request again | a budget, and three rules on when a holder takes a retry |
| A holder dropped what had queued for 1.5 s, though the cart had come already | the timer |

An early rejection also widened the window of a holder that it never reached. In a simulated sell-out, the widest window grew from 60 to 384, and the holder's queue from 3,000 to 32,000.
It dropped 11,000 holds a second, and ran 6,900 calls in place of 14,000. With only the holder's own answers counted, three seeds ran 13,900 to 15,700, and checkouts' p99 after a kill fell from 1.8 to 2.8 s to 0.35 s.

## The design
- **The signal** is the whole trip beyond the network's, if the request met a queue. Otherwise it is the wait for objects beyond the network's. `high` overlooks 300 ms more of a trip.
- **Only its end frees a request's place.** A window that has let nothing through for 0.85 s lets one probe through, unless its holder is known to be full.
- **A request is sent again on news:** a new leader, or a link that has lost messages. Without news it is sent again after 2 s, and needs a place in a window for that.
- **A holder drops only what nobody waits for.** So work is shed at the origin, before it has moved an object.
- **The line is short as soon as the holder is full.** It used to allow 0.85 s until refusals had gone on for that long.

A link reports a loss when it next hears the proxy concerned. Only its two ends hear of it, so a loss between two other proxies costs the 2 s.

## What each change gained
Timed simulator, with the door still in place. A cell has answers a second, and the p99 of admitted checkouts in ms, during a surge of 6 s. The first two columns are means of two seeds.

| Signal | One block, 3,000 a second, cores 15 times slower | Baskets, 1,500, 25 times slower | 429s while a region is 300 ms slower, with time to spare |
|---|---|---|---|
| before | 964; 1,872 | 389; 3,777 | 10 |
| the work queue, with the new places and retries | 944; 1,885 | 408; 3,740 | 31 |
| and the wait for objects, less 300 ms | 938; 1,886 | 408; 3,746 | 10 |
| the trip, less 300 ms | 1,104; 1,490 | 396; 3,248 | 884 |
| the trip, less 300 ms and the commit | 1,062; 1,625 | 445; 3,238 | 962 |
| the trip, less twice the furthest round trip and the commit | 1,043; 1,626 | 423; 3,508 | 884 |

So places and retries alone gain nothing here, and only the trip sees a full proxy. But it takes a slow link for one, and refuses shoppers to no purpose.
Counting the trip only behind a queue brought those refusals down to 103, from 921 on that seed.

Those beds spend most of their time on refusals. On 15 proxies that are 8 times slower, the holder is the limit:

| Seed 1; seed 2 | One block, 6,000 a second | Baskets, 3,500 a second |
|---|---|---|
| before | 3,290; 1,143 and 3,345; 848 | 2,776; 1,403 and 915; 5,222 |
| the chosen signal | 3,326; 1,230 and 3,347; 934 | 2,739; 1,448 and 905; 4,775 |
| and a short line once the holder is full | 3,306; 940 and 3,331; 862 | 2,793; 966 and 927; 4,128 |
| that, and a line of only 200 ms in a rush | 3,311; 927 and 3,328; 849 | 2,810; 964 and 946; 4,363 |
| **that, and slack for `high`**, on a later tree | 3,300; 858 and 3,323; 855 | 2,784; 958 and 2,786; 973 |

Most of an admitted checkout's wait was in the line, in the surge's first two seconds. The throughput has not changed.

## On real processes
`fletch-lab overload`, with six proxies, TLS and JWTs, on 32 cores. Three runs each, in turn with 86c36ac3, and all histories were right. Both still had the door.
The search for the capacity then allowed checkouts 512 ms, and found none for the first two rows. So those are shares of a rate that we chose.

| | | Served | Admitted checkouts, p99 | Normal after | Never answered, thousands |
|---|---|---|---|---|---|
| Baskets, twice 4,000 a second, three cores | 86c36ac3 | 28, 47, 49% | 5.3, 5.9, 6.2 s | over 20 s | 36, 18, 17 |
| | these windows | 61, 78, 102% | 2.4, 1.9, 1.6 s | 17, 9, 7 s | 0.1, 0.2, 0.1 |
| One block, twice 11,000, six cores | 86c36ac3 | 61, 102, 93% | 2.7, 1.7, 2.2 s | over 20 s | 78, 17, 27 |
| | these windows | 98, 108, 107% | 1.4, 1.2, 1.1 s | over 20 s | 34, 18, 13 |
| A cut at 90% of 17,685, three cores | 86c36ac3 | 43, 64, 55% | 2.0, 1.2, 1.6 s | over 20 s | 68, 92, 96 |
| | these windows | 51, 53, 54% | 1.6, 1.7, 1.4 s | over 20 s | 173, 150, 117 |
| A slow region, the same | 86c36ac3 | 47, 73, 77% | 2.9, 2.6, 3.2 s | over 20 s | 72, 87, 64 |
| | these windows | 69, 72, 77% | 2.6, 2.0, 1.8 s | over 20 s | 167, 132, 28 |

The machine's host took much time in the first pair. The generators were late in all but the baskets. Behind the door, faults at 90% ended worse than before.

The same again with the gate, on another such machine:

| | | Served | Admitted checkouts, p99 | Normal after | Never answered, thousands |
|---|---|---|---|---|---|
| Baskets | 86c36ac3 | 34, 101, 81% | 5.1, 2.5, 3.1 s | over 20, 6, 9 s | 32, 0, 0.1 |
| | gate and windows | 73, 77, 64% | 2.0, 1.9, 2.0 s | 10, 10, 18 s | 0, 0, 0.1 |
| The cut | 86c36ac3 | 23, 67, 53% | 2.8, 1.5, 1.5 s | over 20 s | 104, 59, 57 |
| | gate and windows | 62, 58, 60% | 1.0, 1.0, 1.3 s | over 20 s | 1.6, 0.1, 12 |

So the baskets' waits are shorter in every pair, but their throughput varies more between runs than between programs. The cut does not recover in time. Its "90%" is of the last step of 5 s that held, which a longer run may not.

## `busy-day` on too few cores still collapses
Forty proxies and the generators shared 16 cores, without TLS, in three runs each. We stopped the runs before their histories had been checked.

| | 86c36ac3 | Gate and windows |
|---|---|---|
| Cores of the proxies, and of the generators, at 7,000 a second | 11.6; 2.1 | 11.5; 2.2 |
| The same during the faults, at 22,000 | 6.4 to 6.7; 8.6 to 8.9 | 7.2 to 7.5; 7.6 to 7.9 |
| Answers a second then, sampled every 5 s | 3 to 510 | 250 to 3,500 |
| And in the last phase, of 7,000 | 160 to 900 | 1,300 to 6,200 |

In the collapse the generators take half of the cores, so the proxies have fewer than they used at a third of the load. That does not excuse them: seven cores spend about 7 ms on each answer.
Fifteen proxies on five cores collapse alike, with no fault, and refuse the request for a profile. Where real proxies' time goes is **not traced**.
The timed simulator charges nothing for generators. With that small bed, three proxies to a core and cores 4 times slower, it answers 2,300 of 8,800 a second, and refuses 17,000 attempts.
Clients' requests take 63% of the time there, and rounds under 100 ms. We suspect that many pass the gate and are then refused at a window, which costs a whole start and escapes the gate's bound on refusals.

## Next
1. Trace that bed with the generators on cores of their own, and a profile that is taken from outside. If windows do most of the refusing, let the gate know which are shut.
2. Find why busy objects go round among the centre's neighbours under baskets. It decides their throughput.
3. Tell an origin of a loss between two other proxies, which now costs 2 s.
4. Take the capacity from a steady run, and measure one block and baskets against that.

## The doubtful loops
Each was turned off alone in the timed simulator, on 15 proxies with one hot block, and with the gate.

| Off | Bed | With it | Without |
|---|---|---|---|
| Fitness's "starved" | the holder is stopped for 80 ms of every 100 | checkouts' p99 is 450 to 480 ms | 780 to 2,430 |
| The shorter election timeout | the holder is paused | admitted checkouts' p99 is 450 to 460 ms | 1,070 to 1,110 |
| Diverting for a backlog | 6,000 a second, cores 8 times slower | 3,327 and 3,362 are served | 3,312 and 3,371 |
| Dedication | the same | | 3,344 and 3,376 |
| Both of those | the same | | 3,233 and 3,289 |

The first two earn their place. Either of the others does the work of both here, so one can probably go. That needs `record-sale` on real machines first, since it is what dedication is for.
The invitation of direct clients was not tried.

## What failed
- **The same signal for all priorities.** A full proxy delays every hop alike, so checkouts' windows closed with the others. With the short line, over 1% of them were refused where browsing filled the proxies, and their p99 rose from 1.3 to 1.9 s. With the slack it is 1.5 s.
- **Ignoring every answer from another shelf in a hot window.** Baskets are often answered elsewhere, and their long waits then closed nothing. Only rejections are ignored.
- **A probe every 0.4 s, whatever the holder's state.** Thirty windows at each of 15 origins could leak as much as the holders served.
- **2 s for every request.** Joins and commands rely on quick retries, since a proxy that does not lead the atlas drops them. Requests for no object keep 0.8 s.
- **A cut of a whole place for a very late answer,** in place of half. Seed 2's p99 fell from 4.6 to 3.7 s, which is no cure.

Seed 2 of the baskets is no queue that a window could shorten. The windows close to about 20 requests at each origin, and those still wait a second.
Busy objects go round among the three shelves of the centre's region, even before the surge. On the later tree that seed no longer falls into this state, with the slack or without, so that is chance and no cure.
