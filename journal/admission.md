# Admission: a door at each proxy, and a window for each holder

This is the first design, and it missed most of its goals: a fleet at one and a half times its capacity still collapsed. [keeping-up.md](keeping-up.md) has what we then found and changed, and the present figures.
What is called *final* or *now* below is 77849d8.

## The problem
At c4de399 Fletch did less when it was asked for more, and checkouts suffered first. Eighteen proxies of one core answered 30,400 operations a second when offered 31,000,
and 14,500 when offered 46,000. Ten seconds of that left checkouts waiting over 20 s half a minute later. Nothing bounded what was sent to a holder until its queue had formed,
the queue then stood above every timer that repeats something, and reads had no flow control at all. Four mechanisms each met one workload: a throttle, credits, gates and a window for follow-ups.

## The choice
All four are gone. A request now waits at two places, both at its origin, so that refusing it costs no other proxy anything. Both use the same `Line`, which goes by priority, and then by
fair shares of cost.

- **A window** for each origin and shelf follows the wait in the holder's queue.
- **A door** admits new work only between two polls of the proxy's sockets. We did not want a proxy to estimate its capacity, since on a shared machine that changes by the second,
  and since a controller that cuts until waits fall cuts to nothing when refusals are dear. An alarm that is due at once goes to the back of the poller's line. When it rings,
  peers, the disk and the answers have had their turn, and new work gets what is left. A proxy at which anybody waits is never idle, so the door cannot cut to no purpose.

[slow-is-not-dead](slow-is-not-dead.md), [fair-shares](fair-shares.md) and [clients-under-overload](clients-under-overload.md) have the other parts.

## What we tried
All runs are on the small bed: 6 regions of 3 proxies with TLS, each proxy on a machine of one core, and six generators. The machines differ in speed, and their hosts took a fifth to two fifths of the worst one's time.
**Most variants had one run, and the two runs of v10 differ by a factor of two in one step,** so only large or repeated differences mean anything. While the runs from *kept* to v12 played, up to 112 cores
of other machines in the same pool ran the simulator. The builds from v1d to 49ea892 also logged their windows and doors, which was not committed. Every history was right. The reports are in [reports/admission](runs/reports/admission).

| Variant | Commit | What it changed |
|---|---|---|
| v1, v1d | 4bed997, a1ccaa9 | The door and the windows, with the old handovers. A window follows FAST TCP at the pace of its own round trip |
| v2 | a0124c4 | Load causes no handover |
| v3 | c7a1818 | All windows change at one slow pace, since near origins crowded out far ones. High priority may overdraw a window |
| v4 | 6cfe2a0 | The door's quota follows the length of a poll |
| **kept** | 8875be4 | v4, with the mends that stories and seeds asked for |
| v5 | 1277f74 | Turns up to a minute ahead, in place of 20 s. A full holder keeps its objects |
| v6 | 15c2095 | The door slows handshakes too |
| v7 | 3a4470b | v5, and only so many refusals between two polls |
| v8 | 49ea892, 2899577 | v7, with a target of 120 ms, and windows that a pause does not shrink |
| v9 | bf37aab | What was kept, with paced refusals, and a full holder keeps its objects |
| v10 | 3d12c12 | What was kept, with v1's law for windows |
| v12 | 4657514 | v10, and high priority is asked back eight times sooner |
| **final** | 77849d8 | What was kept, with the mends that a review and 50,000 seeds asked for. This is the code now |
| v13 | 5aa187f | The final code, with v12's changes, and windows that double until their holder is full |
| v15 | 3fc99d0 | v13 without the nearer turns, and with a gentler cut |
| v16 | 25eaf41 | v15, and a lane that is catching up takes new parcels |

## Where it stands
Runs are in the order in which they were made. *Before* is c4de399. Waits are in ms.

**`surge`:** 10 s at 40,000 a second, in a calm of 15,000. The goals are 21,000 answers, 1,500 in the surge, 1,000 after it, and no election.

| Run | Answers a second | Checkout p99 in the surge | Worst after it | Last phase | Checkouts never answered | Elections |
|---|---|---|---|---|---|---|
| [v1](runs/reports/admission/surge-v1-1.json.gz) | 38,067 | 6,253 | 6,368 | 252 | 0 | 0 |
| [v1d](runs/reports/admission/surge-v1d-1.json.gz) | 38,934 | 749 | 278 | 265 | 0 | 0 |
| **[kept](runs/reports/admission/surge-kept-1.json.gz)** | 38,737 | 928 | 291 | 264 | 0 | 0 |
| [v8](runs/reports/admission/surge-v8-1.json.gz) | 34,351 | 26,629 | 18,541 | 4,117 | 398 | 0 |
| [v9](runs/reports/admission/surge-v9-1.json.gz) | 37,281 | 1,417 | 2,257 | 272 | 0 | 0 |
| **[kept](runs/reports/admission/surge-kept-2.json.gz)** | 34,692 | 19,675 | 1,069 | 267 | 0 | 1 |
| [v12](runs/reports/admission/surge-v12-1.json.gz) | 35,110 | 19,669 | 1,047 | 266 | 0 | 1 |
| **[final](runs/reports/admission/surge-final-1.json.gz)** | 38,460 | 1,069 | 284 | 265 | 0 | 0 |
| [before](runs/reports/admission/surge-before-1.json.gz) | 39,536 | 885 | 307 | 260 | 0 | 0 |
| **[final](runs/reports/admission/surge-final-2.json.gz)** | 36,653 | 2,110 | 286 | 266 | 0 | 0 |

**`sale-stairs`:** the sale's writes a second, by what is offered. The goals are 90% of the best up to 14,000, 70% at 20,000, and a p99 of 1,500 up to 10,000. A step counts writes that were answered after it ended, which flatters the last.

| Run | 6,500 | 8,000 | 10,000 | 14,000 | 20,000 | p99 at 8,000 | at 10,000 | Checkouts never answered |
|---|---|---|---|---|---|---|---|---|
| [v1](runs/reports/admission/sale-stairs-v1-1.json.gz) | 4,292 | 4,487 | 3,806 | 4,022 | 2,399 | endless | endless | 4,228 |
| [v1d](runs/reports/admission/sale-stairs-v1d-1.json.gz) | 4,784 | 5,558 | 4,023 | 3,950 | 1,335 | 25,478 | endless | 3,773 |
| [v2](runs/reports/admission/sale-stairs-v2-1.json.gz) | 5,017 | 6,289 | 6,522 | 6,237 | 6,710 | 942 | 2,960 | 56 |
| [v3](runs/reports/admission/sale-stairs-v3-1.json.gz) | 4,654 | 4,949 | 4,180 | 3,076 | 1,916 | 1,148 | 19,960 | 44 |
| [v5](runs/reports/admission/sale-stairs-v5-1.json.gz) | 4,933 | 5,274 | 4,601 | 4,719 | 3,641 | 782 | endless | 12,091 |
| [v8](runs/reports/admission/sale-stairs-v8-1.json.gz) | 4,356 | 3,129 | 3,901 | 3,172 | 3,067 | endless | endless | 32,562 |
| **[kept](runs/reports/admission/sale-stairs-kept-1.json.gz)** | 4,377 | 5,218 | 3,349 | 3,378 | 2,322 | 1,129 | endless | 560 |
| [v10](runs/reports/admission/sale-stairs-v10-1.json.gz) | 5,058 | 5,230 | 5,178 | 4,760 | 3,158 | 921 | 16,693 | 299 |
| [v13](runs/reports/admission/sale-stairs-v13-1.json.gz) | 4,703 | 4,553 | 2,999 | 2,492 | 219 | endless | endless | 17,096 |
| [v15](runs/reports/admission/sale-stairs-v15-1.json.gz) | 4,755 | 4,247 | 2,124 | 1,692 | 1,370 | endless | endless | 4,781 |
| **[final](runs/reports/admission/sale-stairs-final-1.json.gz)** | 4,202 | 4,260 | 3,752 | 3,228 | 3,725 | 709 | 22,854 | 2,999 |
| [v10](runs/reports/admission/sale-stairs-v10-2.json.gz) | 3,356 | 3,993 | 2,632 | 3,327 | 3,671 | endless | endless | 1,371 |
| [v16](runs/reports/admission/sale-stairs-v16-1.json.gz) | 5,106 | 4,488 | 2,572 | 1,647 | 1,794 | 21,252 | endless | 5,026 |
| [before](runs/reports/admission/sale-stairs-before-1.json.gz) | 4,896 | 4,171 | 3,623 | 3,693 | 2,456 | endless | endless | 21,301 |

**`stairs`:** all writes a second. The goal is 80% of the best.

| Run | 31,000 | 38,000 | 46,000 | 56,000 | Checkout p99 at 38,000 |
|---|---|---|---|---|---|
| [v2](runs/reports/admission/stairs-v2-1.json.gz) | 10,556 | 12,792 | 11,781 | 2,712 | 564 |
| [v4](runs/reports/admission/stairs-v4-1.json.gz) | 10,530 | 12,892 | 12,028 | 2,718 | 578 |
| [v5](runs/reports/admission/stairs-v5-1.json.gz) | 10,544 | 12,829 | 12,008 | 3,098 | 630 |
| [v7](runs/reports/admission/stairs-v7-1.json.gz) | 10,530 | 12,632 | 13,032 | 8,362 | 727 |
| **[kept](runs/reports/admission/stairs-kept-1.json.gz)** | 10,530 | 12,566 | 8,553 | 1,676 | 1,111 |

**The holder is killed** in a sale of 4,000 a second (6,000 for v3). The goal is a p99 within 1.5 times its usual after 10 s.

| Run | The sale's p99 before | In the phase of the election | In the last phase |
|---|---|---|---|
| [v3](runs/reports/admission/holder-killed-v3-1.json.gz) | 555 | 19,471 | 2,158 |
| **[kept](runs/reports/admission/holder-killed-kept-1.json.gz)** | 459 | 20,198 | 20,195 |
| [v12](runs/reports/admission/holder-killed-v12-1.json.gz) | 382 | 18,084 | 558 |
| [v15](runs/reports/admission/holder-killed-v15-1.json.gz) | 678 | 18,517 | 477 |

[A run with a paused holder](runs/reports/admission/holder-paused-kept-1.json.gz) missed too, but was refusing before its fault. The stuttering holder, the full bed and the pinned bed beside c4de399 have not been run.

## What we learnt, and our wrong guesses
- **Handovers did much of the damage.** With v1 a sale changed holder up to six times in six seconds, and fell to 1,335 writes a second. With the same windows and no such handovers (v2) it stayed above 6,200. No later run came near that, and we do not know why.
- **We thought that an honest `Retry-After` must be better.** With turns cut off at 20 s, a long backlog comes back twice. But the lab's shopper gives up after 30 s, so with turns up to a minute ahead a checkout that was refused once
  was never answered: 9,499 of them in v5's last step of the sale, and none in v3's.
- **Paced refusals are a real trade-off, and lost.** At 56,000 a second they kept 8,362 writes a second where the others kept about 3,000, though the generators were then nearly 2 s late and so offered less. But v8
  did not recover from the surge in either of two runs (we kept the report of one), and v9 was slow to. Our guess is that a client whose refusal is held back sends a copy, on a new connection.
- **Slowing handshakes at the door did not cure the pinned bed** (v6). Clients without a connection waited longer, and asked for more.
- **A sale migrates by what the windows let through.** In v3 it went to a slower machine in another region, and fell from 4,949 writes a second to 1,916. Keeping it in place (v5) gave 3,641. That rule went out with v9, and was never measured alone.
- **The law for windows is a trade-off that we have not settled.** With v1's quick law a sale recovered from a killed holder both times (v12, v15), and with the slow one neither time (v3, kept). It also slows a wave of follow-ups as it should.
  But it fails two tests as it stands, and the forms of it that we made to pass them (v13, v15, v16) let the sale fall below 1,800 writes a second, which is less than c4de399 does. So the slow law stays for now.
- **We thought that nearer turns would save checkouts,** whose p99 jumps from 1 s to 20 s once 1% are refused. They did not in v12's surge, and in v13 there were half as many retries again.
- **We blamed the rule for lanes that are catching up** for v15's sale. Without it (v16) the sale fell as far.
- **We ran the old code on our own machines last, and should have run it first.** We took the surge's good runs for a gain, since c4de399 had collapsed under it on other machines. Here it did not, in its one run.
  It let queues grow for ten seconds and served everybody. A target of 80 ms refuses tens of thousands of requests in the same surge, and their reads then wait 20 s.
- We changed several things between runs to save time, and so cannot say what each did. That cost more time than it saved.

## The pinned bed
Twelve proxies shared two cores. With v2, whose capacity there was 13,000 a second, a surge of 1.3 times that was answered in full and was over 30 s later. Its checkouts' p99 was 2.8 s, 7.8 times the calm's, where 5 is the goal.
**At three times the capacity every variant collapsed.** Once attempts take over a second, the generator runs out of connections and interrupts old attempts, which closes theirs.
It hands each new connection to the attempt that has waited longest, and that is interrupted next. Fewer than a hundred of a proxy's 1,124 connections were then open, and handshakes took about two fifths of the processors.
The generator was also 13 s late, so the run says little about the proxies after that point. We left it as it is, since it stands for a crowd. The cure has to be that attempts do not reach a second in the first place.

## What a refusal costs
From the logs of full proxies on the slower machines of the small bed, we estimate 330 µs for a refusal and 470 µs for an operation, so about 3,000 refusals a second would take all of such a proxy's time.
At 56,000 a second each proxy is offered 3,100, before any retry. This has not been measured by itself.

## What to try next
- **Absorb a surge that the old code absorbs.** Try a longer target, and find the rate at which c4de399 collapses on the same machines before comparing.
- **Take a full holder's own clients off it.** At 20,000 a second the sale's holder is also the origin of its share of the shoppers and their retries, and refusing them comes out of the sale's one core.
- **Let the window see the poll.** On shared cores requests wait in sockets, and not in the holder's queue, so windows see no wait and grow: 500 to 780 requests were under way at one proxy. `fitness.Processor` already knows that delay.
- **Find what stalls a proxy in a surge.** The second run of *kept* and that of v12 each had an election, and their checkouts then waited 20 s.
- Run v10 and the final code alternately, several times, and make a test of whatever tells them apart.
- Profile the holder. In v8's sale it had rounds of 100 to 400 ms with little work in them, after which windows fell from 90 to 4.
