# A host that steals time

## The problem
On [400 real proxies](runs/first-runs-of-the-target.md), three machines lost 35 to 45% of their time to their hosts. Their proxies kept their shelves, their roles and their clients, and two regions refused half a million reads.
`fitness.Processor` counts only time that is neither run nor queued. On those machines the load read 100%, so nothing seemed lost. The delay that came of it also excused their late pongs.

## Was stolen time the whole cause?
**No.** We set each proxy's counters for each phase beside its machine's samples, 1,997 cases in all. In 49 of them the proxy's door refused over 500 requests.

| The machine's stolen share | Cases | Refusing | | Its share that was busy or stolen | Cases | Refusing |
|---|---|---|---|---|---|---|
| under 30% | 1,679 | 13 | | under 80% | 1,923 | 6 |
| 30% or more | 318 | 36 | | 80 to 90% | 52 | 21 |
| | | | | over 90% | 22 | 22 |

So the harm comes when a machine has no idle time left. One with eight cores lost 60% for half a minute, and had no slow round. Probably much of that is the wait of an idle processor that wakes, since the share often rose when the load fell.

- 42 of the 49 were on machines with three proxies on five cores, which were 64% full at the median. Two proxies on five cores had one case.
- Bangkok and Santiago had 478,000 of the 504,000 reads that were refused on a holder's behalf. Those two had the three machines, and each region's hub was on one of them.
- The other 13 cases were in Sydney, Auckland and Bangkok, on machines that were 68 to 87% full and lost under 15%. Nothing here helps those. They need more cores.

## The options
We replayed the machines' samples through each rule. The samples are 2 s apart, and lack the proxies' delays, so this is rough. Of the 160 machines, in the 85 s of the workload:

| Rule | Machines that would give their work away |
|---|---|
| Count stolen time as lost, with the fifth that stops may take | 136 |
| 25 points more than the best third of its neighbours | 102 |
| **That, and under 15% idle** | **9** |

The second was our plan before we had looked. The nine include all six that lost over 30% and refused clients. On 40 machines with four cores for each proxy, the rule picks two.
On 480 of one core it picks 148 at some time in several starts and runs, so such fleets will see handovers.

[`fitness.Host`](../internal/core/fitness/host.go) is the third rule. A proxy that is *full* counts as short of time too, since one thread can be the limit. Its verdict is one more symptom, `bad_host`, so the old rules move the shelves, the hub, the relay and the fast quorum. No election is involved.

- **Clients go last,** if the proxy stays full for 2 s more. They go for ten seconds at a time, and only while a neighbour has room. Three proxies' clients would take their neighbours from 64% to about 90%.
- **The verdict outlasts the relief.** It ends when the hosts are within 10 points, or the machine has been half idle for 30 s. Ending it with the shortage would bring the shelves back after each probation.
- **Proxies on one machine** read the same numbers, and refuse shelves for 2 s before the first of them gives any away. A shelf whose two home voters share a machine thus goes abroad.

## On rented machines
The first version ran on 200 proxies, mostly three to a machine of three cores, under the whole sale. Twelve of the 67 machines were judged to have a bad host at some time. Shelves left by handovers, and came back 5 s after a host got better.
We have no such run without the rule, so **its gain is not measured.**

**That version was wrong about clients.** It used the symptom `starved`, under which one late pong turns all clients away until the symptom ends. A stop ends in seconds, but a bad host lasts for minutes.
- Two proxies of an idle fleet turned a loader away for a minute.
- In Jakarta, three of five proxies sent their clients to the other two, which were full already. Those refused 43,000 requests at their doors, and the three had refused next to none.

So a bad host got its own symptom, and its clients go by the rule for a backlog, which asks for room.

**`churn` on 400 machines of one core** then ran with that version, and answered everything. 65 proxies got that verdict, seven of them twice and none more often. Their median loss was about 60%. Its 18 elections are fewer than its 21 kills.
But that fleet never called itself settled, and the manual has operators wait for that between leaves. A proxy now reports its bad host. The status warns of it, and no longer waits for its shelf to come home.

## What it costs
Each proxy reads `/proc/stat` twice a second on its core's thread. That took 0.46 ms on a busy machine of 32 processors. One that loses over 25% pings a neighbour every 0.4 s.
A region of one proxy is never judged, and nor is a cluster at version 1, whose pongs lack the share. A sale's holder is always full, so a host that is 25 points worse for some seconds costs it a handover.

The stories only make the kernel *say* that time is stolen. They show the decisions, and not what those gain.
