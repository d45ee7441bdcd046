# Keeping up past capacity: what a full proxy really spends its time on

**A surge and the stairs no longer collapse, but the goals are not all met.** A sale of 20,000 a second keeps 6,200 to 9,400 writes a second, where c4de399 kept 120 and 2,300, but its slowest 1% of checkouts then wait 3 to 20 s. Every `surge` was over within 15 s of its end, with all checkouts answered.
But 10 s after a fault of its holder, a sale was back to its goal in only one run of nine, and in four its checkouts still waited 7 to 21 s. One of those four was overloaded before its fault. On shared cores the capacity is up to a fifth lower than it was (with f4 it was 10,000 against 14,000 on one machine, and 9,000 against 16,000 or more on another), and a surge of three times that may linger.

[admission.md](admission.md) has the first design, and [docs/overload.md](../docs/overload.md) what is in the code.

## The problem
With a door and windows, a fleet still fell to 190 writes a second when it was offered twice its capacity, and a sale to 2,300. We had been changing the law for windows by guesswork.
This time each proxy logged, every second, its processor time, packets, handshakes, collections, polls and rounds. That showed six causes, and only one lay in the windows.

1. **Packets take over half of a small machine.** A full proxy got 35 to 45% of its core. The rest went to the network's tunnel and to the host. An exchange with a client took nearly four packets where two would do,
   since an answer that takes over 40 ms does not carry TCP's acknowledgement. So waiting made work dearer.
2. **The core starved behind the clients.** Go preempts a long round, and the door counted a poll as over while the round was not. It renewed its quota three times for each round, and full proxies made one to ten rounds a second.
3. **Refusals alone can fill a proxy.** About 3,000 a second do on the slower machines. A poll then took up to 900 ms, so every client sent copies.
4. **So can handshakes.** When a proxy dies, its clients need a thousand new connections at each neighbour. The throttle allowed for half a processor by an estimate, and these proxies had less than that in all.
   Each wait brought more handshakes, since a waiting attempt keeps its connection.
5. **The refused came back too soon.** Each of a proxy's many lines gave turns by its own clock, and all within 20 s. A weak proxy's backlog returned as fast as it had come, and was refused again.
6. **A sale's holder had little time for the sale.** Its own thousand clients a second took a quarter of it, and garbage collection about as much. With one window for all priorities, checkouts were refused along with holds.

## What is in the code now
| Change | For cause | What showed its worth |
|---|---|---|
| A window, a line and a quota for each priority. The overdraft and the spare turn are gone | 6 | little by itself (p1), but it lets the rest go by priority |
| A poll ends only once the core has begun a round. The quota of reads shrinks beyond 20 ms, and that of plain writes beyond 50 | 2 | the first surge that held (p6). With 40 and 80 ms it collapsed again, in one run |
| Each answer asks Linux to let the next acknowledgement wait | 1 | without it, 12.8 s in one surge, against 0.6 s before and after on the same machines |
| A full proxy spaces the packets of its links, at both ends | 1 | a sale at 14,000 had 8,032 writes a second, against 4,644 without, back to back. The surge did not need it |
| At most 160 refusals in a poll, the newest first | 3 | at 56,000, 5,006 writes a second, against 1,378 with no bound |
| Handshakes wait at the door | 4 | at 56,000, 9,694 writes a second, against 5,000 to 8,500. Two pinned surges of three times the capacity met their goals, where f4 had missed |
| One clock of turns for the door, and one for the windows. They reach a minute ahead, but 20 s for buyers | 5 | never measured alone |
| A backlogged holder sends its clients to a neighbour, and keeps its objects | 6 | about 6,000 operations a second in a run in which its clients left, and 4,500 in one in which they stayed |
| Frequent collections get more room. Reads of a distant hot object skip the window. A window sees a proxy's delay | 6 | never measured alone |

## Where it stands
The code is 2de07d8. Waits are in ms. **The machines' speed varied by a factor of two within minutes,** so a single pair of runs says little. [The reports' page](runs/reports/keeping-up/README.md) describes the beds, and has every variant's figures.

**`surge`.** The goals are 21,000 answers, 1,500 in the surge, 1,000 after it, 1.25 at the end, and no election.

| Run | Bed | Answers a second | Checkout p99 in the surge | Worst after it | Last phase, against the second | Checkouts never answered | Elections |
|---|---|---|---|---|---|---|---|
| [final](runs/reports/keeping-up/surge-final-a1.json.gz) | a | 27,781 | 844 | 328 | 0.93 | 0 | 0 |
| [final](runs/reports/keeping-up/surge-final-b2.json.gz) | b | 27,149 | 794 | 341 | 0.91 | 0 | 0 |
| [final](runs/reports/keeping-up/surge-final-a3.json.gz) | a | 24,610 | 2,414 | 1,277 | 1.01 | 0 | 0 |
| [c4de399](runs/reports/keeping-up/surge-c4de399-b1.json.gz) | b | 30,909 | endless | 27,961 | 73.35 | 556 | 3 |
| [c4de399](runs/reports/keeping-up/surge-c4de399-a2.json.gz) | a | 16,236 | endless | endless | 30.06 | 20,944 | 0 |

**`stairs`.** The goal is 80% of the best step's writes a second. The first run of c4de399 had fewer steps before these.
At 56,000 the final code's checkout p99 was 8 to 13 s, and the generators were 0.9 to 1.5 s late, so they did not offer all of it on time.

| Run | Bed | Writes at 31,000 | 38,000 | 46,000 | 56,000 | Checkout p99 at 38,000 | Elections |
|---|---|---|---|---|---|---|---|
| [final](runs/reports/keeping-up/stairs-final-b1.json.gz) | b | 10,317 | 12,265 | 10,897 | 9,346 | 1,192 | 0 |
| [final](runs/reports/keeping-up/stairs-final-a2.json.gz) | a | 9,642 | 11,757 | 10,240 | 8,441 | 9,750 | 0 |
| [final](runs/reports/keeping-up/stairs-final-b3.json.gz) | b | 10,302 | 11,706 | 11,406 | 8,485 | 998 | 0 |
| [c4de399](runs/reports/keeping-up/stairs-c4de399-b1.json.gz) | b | 10,330 | 10,768 | 3,772 | 3,682 | 20,312 | 0 |
| [c4de399](runs/reports/keeping-up/stairs-c4de399-b2.json.gz) | b | 7,036 | 4,292 | 2,161 | 2,497 | endless | 2 |

**`sale-stairs`.** The goals are 90% of the best up to 14,000 and 70% at 20,000. Up to 10,000 they are a p99 of 1,500 and twice the regional p99, and no refusal up to 5,000.
The two runs on bed a left 13 and 43 checkouts unanswered, and one of them had a p99 of 4.3 s at 8,000 already.

| Run | Bed | Writes at 8,000 | 10,000 | 14,000 | 20,000 | Checkout p99 at 10,000 | Regional at 10,000, against 5,000 | 429s up to 5,000 | Elections |
|---|---|---|---|---|---|---|---|---|---|
| [final](runs/reports/keeping-up/sale-stairs-final-a1.json.gz) | a | 6,211 | 6,176 | 7,161 | 6,172 | 5,258 | 4.4 | 437 | 0 |
| [final](runs/reports/keeping-up/sale-stairs-final-b2.json.gz) | b | 6,344 | 7,680 | 10,150 | 9,381 | 717 | 1.4 | 601 | 0 |
| [final](runs/reports/keeping-up/sale-stairs-final-a3.json.gz) | a | 6,014 | 6,064 | 8,409 | 8,708 | 20,346 | 7.7 | 8,232 | 0 |
| [c4de399](runs/reports/keeping-up/sale-stairs-c4de399-a1.json.gz) | a | 4,202 | 3,172 | 494 | 2,312 | endless | 6.5 | 0 | 0 |
| [c4de399](runs/reports/keeping-up/sale-stairs-c4de399-b3.json.gz) | b | 3,877 | 2,261 | 139 | 119 | endless | 7.4 | 0 | 0 |

**A fault of the sale's holder,** with [these plans](../lab/plans/holder-killed.json). The goal is 1.5 times the usual p99 after 10 s. The rate is four fifths of 8,000, the highest step whose checkouts took under a second.
That is the capacity of a holder that has one shelf and can divert its clients. Its successor has two shelves and one neighbour. At 4,000, four fifths of c4de399's capacity, p7 came to 1.6, 0.9 and 1.2 times.

| Run | Bed | Fault | Rate | p99 before | In the first 10 s | After them | Writes a second after them |
|---|---|---|---|---|---|---|---|
| [final](runs/reports/keeping-up/holder-killed-final-b1.json.gz) | b | killed | 6,400 | 597 | 5,022 | 3,721 | 4,782 |
| [final](runs/reports/keeping-up/holder-killed-final-a2.json.gz) | a | killed | 6,400 | 645 | 4,017 | 1,796 | 5,004 |
| [final](runs/reports/keeping-up/holder-killed-final-a3.json.gz) | a | killed | 6,400 | 648 | 24,069 | 13,990 | 3,307 |
| [final](runs/reports/keeping-up/holder-paused-final-b1.json.gz) | b | paused | 6,400 | 543 | 5,510 | 764 | 5,960 |
| [final](runs/reports/keeping-up/holder-paused-final-a2.json.gz) | a | paused | 6,400 | 956 | 12,775 | 7,185 | 6,218 |
| [final](runs/reports/keeping-up/holder-paused-final-a3.json.gz) | a | paused | 6,400 | 18,472 | endless | 20,733 | 3,486 |
| [final](runs/reports/keeping-up/holder-stuttering-final-b1.json.gz) | b | stuttering | 6,400 | 439 | 22,235 | 17,516 | 4,058 |
| [final](runs/reports/keeping-up/holder-stuttering-final-a2.json.gz) | a | stuttering | 6,400 | 658 | 14,895 | 1,206 | 6,040 |
| [final](runs/reports/keeping-up/holder-stuttering-final-b3.json.gz) | b | stuttering | 6,400 | 601 | 9,521 | 918 | 5,959 |

**The pinned bed,** by `surge.py`. Its capacity was 8,000, 12,000 and 6,000 a second on beds c, d and e. That of c4de399, measured just after, was 8,000, 15,000 and 7,500, and it missed its goals at 1.3 times that on all three.
The final code met every goal on e. On c it missed two narrowly at 1.3 times, and on d it had not recovered from three times by the end. The lab was seconds late in such surges. [The script's output](runs/reports/keeping-up/pinned.txt) has the rest.

| Run | Bed | Offered in the surge | Checkout p99 before | In the surge | Next 10 s | Next 20 s | At the end |
|---|---|---|---|---|---|---|---|
| [final](runs/reports/keeping-up/pinned-final-e1.json.gz) | e | 7,800 | 269 | 628 | 369 | 294 | 297 |
| [final](runs/reports/keeping-up/pinned-final-d2.json.gz) | d | 15,600 | 340 | 616 | 348 | 268 | 293 |
| [final](runs/reports/keeping-up/pinned-final-e3.json.gz) | e | 18,000 | 287 | 10,702 | 4,508 | 389 | 357 |
| [final](runs/reports/keeping-up/pinned-final-d4.json.gz) | d | 36,000 | 279 | 29,822 | 29,540 | 21,192 | 693 |
| [final](runs/reports/keeping-up/pinned-final-c5.json.gz) | c | 10,400 | 287 | 706 | 354 | 326 | 460 |
| [final](runs/reports/keeping-up/pinned-final-c6.json.gz) | c | 24,000 | 410 | 17,762 | 17,224 | 1,298 | 275 |

**400 proxies,** one run each, of f2. It lacks the wait for handshakes, and allows 512 refusals in a poll. The hosts took about half of the worst machine's time.

| Workload | Goal | Measured |
|---|---|---|
| [flapping-region](runs/reports/keeping-up/flapping-region-f2-400.json.gz) | every checkout answered; 1,500 in the slow phase, 5,000 in the cuts, 1.25 times at the end | all answered; 792, **5,428**, 1.19 times. There was one election, in the 10 s after the last cut |
| [overload](runs/reports/keeping-up/overload-f2-400.json.gz) | regional checkouts within twice their p99; 1.25 times at the end | **799 against 77**; 0.97 times. Of the sale's 50,000 a second, 6,881 writes were served, and 49,092 checkouts never were. The generators were up to 364 ms late |
| [peak](runs/reports/keeping-up/peak-f2-400.json.gz), beside [c4de399](runs/reports/keeping-up/peak-c4de399-400.json.gz) | no slower, no dearer, nothing refused | checkout p99 **247 against 240**, regional 74 against 97; **664 µs an operation against 625**; nothing refused |

## What refusing costs
To find the bound, we had the door refuse every read at once, for good ([before, all reads refused](runs/reports/keeping-up/README.md#stairs)). At 46,000 a second the slowest 1% of checkouts still waited 16 s, and at 56,000 only 4,432 writes a second got through.
The slower machines were then full with about 3,700 exchanges a second and little else, which is 270 µs for each. That was before the changes that save packets, and we have not measured it since.
The busiest proxies get nearly 3,000 a second in `surge`, so on slow machines that workload lies close to the bound.

## The variants
| Variant | Commit | What it added |
|---|---|---|
| before | e7091bc | only the counters |
| p1 | bbc055f | a window for each priority, with the quick law |
| p2 | 3e44828 | one clock of turns; the pace of packets |
| p3 | 8e48a91 | bounded refusals; later retries behind a queue |
| p4 | 1360196 | turns up to a minute ahead; diverting; room for the heap |
| p6 | 523e0bb | polls that include a round; a quota for each priority; the acknowledgements; windows that see the delay |
| p7, p8 | b1e739f, ff69312 | a backlogged holder keeps its objects; a hub diverts too |
| f1, f2 | afee968, 5c5ab13 | p7, rewritten without its counters and switches; then with the mends that tests asked for, and 512 refusals |
| f4, f5 | d6064b8, 82dd7ee | 160 refusals, and a stall is no backlog; a hub diverts too |
| h1 | e60a0a0 | handshakes wait at the door |

## Our wrong guesses
- **That the new code had made the holder dearer,** since c4de399 once sold 5,095 a second where it sold 3,062. In the next pair c4de399 collapsed at 5,000 and the new code did not.
- **That stalls came from huge pages, or from a second processor on one core.** With one processor, collections took seconds. The surge held with huge pages and without.
- **That more room for the heap was free.** With 400 MB, touching new memory stalled the holder as long as collecting had.
- **That a more patient door would be kinder.** It is on shared cores, and it lost the surge.
- **That more refusals in a poll were better,** as they were on the pinned bed. On small machines they were worse.
- **That slowing handshakes does not help,** as [an earlier variant](admission.md#what-we-learnt-and-our-wrong-guesses) seemed to show. Perhaps it could not while polls left out the core.
- **That only a sale's holder would divert.** In a surge a weak proxy did after one stall, onto neighbours that were nearly as full. And a hub never did, since it pinged no neighbour.

## What it costs, and what to try next
- **The door refuses too early on shared cores.** There a poll is long because others have the processor, and cutting the quota does not shorten it. It should stop cutting when polls do not follow, or leave out the time that it waits behind other proxies.
  The pace of packets also raised the median checkout there from about 45 to 100 ms.
- **A passing stall gets a few reads refused** at half of the fleet's capacity, up to one operation in fifty, since a read waits only 150 ms at the door.
- **Diverting fails a client that never retries,** as the honest neighbour of attack E does not ([reports](runs/reports/attacks/new-admission)). Our own clients move on.
- **Handshakes at the door may cost a newcomer under attack.** `crowd-connections` missed its goal in two runs of five, both on machines that were busy or slow just then ([reports](runs/reports/attacks/README.md)).
- **Reads and holds may be asked back after their clients have given up.** That is the price of a backlog that cannot fill the proxy again.
- **A sale stays in a region that has lost a proxy,** with a successor that also leads its own shelf. It should go to a proxy that has room. That is a matter of placement.
- When every priority waits equally long, as behind a proxy whose delay is over 200 ms, buyers' windows shrink like all others. Counting at most `Target` of that delay may cure it. Its one run was not decisive.
