# Slow is not dead: load moves no shelf

Real runs have twelve proxies with TLS and the peak's mix, pinned to two cores unless it says otherwise. Other programs came and went on those cores, so
capacity varied between about 10,000 and 15,000 operations a second. Go by the counts. [The reports and the logged events](runs/reports/slow-is-not-dead) are kept.

## The problem
[Fitness](fitness.md) took any time in which a late proxy did not run for starvation. One of six proxies on a core does not run for five sixths of the time, and
its probes come back late too. So past capacity every proxy became unfit in turn, and handed its shelf to one that was as full. Each handover was an outage that added to the load.

## What is load, and what is a fault
Load follows a shelf to its next leader, and a fault stays behind. The kernel can tell them apart: it counts the time that each thread waits in the run queue.
Time spent running or waiting there is load. Only the rest of a round's lateness is lost: the process was stopped, or its virtual machine was.

- **Reading it** takes 16 µs for ten threads. It is read every 0.3 s, and for a round that would otherwise count as lost.
- **Only threads that did a tenth of the work count.** The others wait beside them, and a signal wakes them all, so their sum would explain any stop away. That is reasoning: the plain sum was not tried.
- **Probes and syncs** are allowed the *delay*: the usual gap between rounds, times the share of it that is load. A pong carries its sender's. A relay's delay is not known.

The simulators supply the same two clocks. On macOS there is no such count, and a wait still looks like a stop.

| 10 s each at 7,000, 14,000, 18,000 and 7,000 a second; two runs | Before | After |
|---|---|---|
| handovers once the play had begun | 62; 79 | 0; 0 |
| `starved` | 25; 26 | 0; 0 |
| `slow_links` | 18; 20 | 2; 1 |
| elections by timeout | 0; 0 | 0; 0 |

All four runs collapsed, since nothing yet bounded what was admitted. The `slow_links` that remain came in that collapse, and so did six or seven times that a hub was taken for silent.
With a program at nice -10 taking half of both cores, and 3,000 to 7,000 a second, nobody became unfit.

## The wrong guess: that a proxy which is always ready to run is full
At first a voter had room if it ran or waited for under 90% of its time. At a third of their capacity, the twelve proxies all stood at 90 to 100%: a proxy spends spare time on smaller batches.
So nobody had room, and a stuttering holder kept its shelf for 7 s after it had found itself unfit. What does grow with the load is the delay: 10 to 20 ms there, and 30 to 100 ms past capacity. A proxy is now full from 30 ms.

The same runs showed a stutter after 1.8 and 2.4 s, since the waits before a round was due were set against the stop after it. A proxy that has lost time now asks for a round every 10 ms, so that it sees nearly all of each stop.

| From the first stop of 80 ms in 100 to the successor's term, in seconds | Before | After |
|---|---|---|
| the timed simulator, 6 regions of 3, the holder at three quarters of a core | 1.74; 1.64 | 1.74; 1.44 |
| real, on six cores | 1.52; 1.48; 1.50 | 1.60; 1.74; 1.44 |
| real, on two cores, at 3,000, 5,000, 8,000 and 10,000 a second | 1.44; 1.83; 1.50; collapsed | 2.52; 1.55; 2.01; 1.81 |

So on crowded cores it takes up to a second longer. There the waits used to count as evidence too.

## Who takes over
A handover went to the nearest and least loaded voter. When a region is in trouble all its shelves choose at once, by loads that are about to change, and one proxy led five.
Now the controller gives each shelf of a region a different first voter abroad, and a handover goes to the first voter in the atlas's order that has room.

Elections already followed that order, but a busy leader sends its entries first to the quickest voter abroad, whose longer log then wins. We could have made the leader favour
the planned one, but every commit would pay for that. Instead the winner passes the shelf on, after about 2 s, as it would to the shelf's home.

| The most shelves that one proxy took over, in the timed simulator | Before | After |
|---|---|---|
| 6 regions of 3: cut off; killed; slow. Two seeds each | 2, 1; 2, 1; 2, 2 | 1 in all, and in two of them 2 at first |
| 40 regions of 10: cut off; slow. One seed | 2; 2 | 1; 1 |

The controller's old plans named one proxy for three shelves at 40 regions of 10, and for ten if each region had started with two proxies.

## What is left
- **Time that a host steals is still a fault,** though a virtual machine that asks for more loses more. We deleted the rule that a stand-in keeps a shelf for 15 s, and trusted probations to hold such a shelf.
  That was wrong, and the rule [is back](bugs/early-bugs.md#a-stutter-that-followed-the-leader-sent-a-shelf-round-its-voters-again). The runs above were made without it. This has not been run on busy hosts.
- A shelf does not return to a home that is full, so a stand-in may lead two until the load falls.
- Hubs and relays are judged as before. A relay was changed about once in ten seconds among twelve full proxies, and up to six times in a collapse.
