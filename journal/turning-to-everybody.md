# Turning to everybody

## The problem
A start of 480 proxies on one core each [never became calm](bugs/bug-862-everybody-asks-everybody.md). We guessed that all of them were polling each other for want of an atlas leader.

**That guess was wrong.** The atlas had a steady leader from the 39th second, and most proxies were ready ten seconds later. The logs show 53 sick proxies, each of which lost links to over 200 different peers. A proxy should have 60 links.
Of 57,000 reports of a lost link, 92% had one of those at an end. The two to five proxies that kept losing their links in calmer starts look the same: we counted 396 and 416 peers for two of them. So that was the same fault.

Such a proxy, usually on a bad host, falls a second behind. Then:
1. Its lease on the atlas runs short, so it polls everybody twice a second, and has its hub do the same. A poll's answers are as late as the leader's.
2. Its tree takes late answers for silence, and watches the successor of each silent proxy. It ends up pinging much of the fleet three times a second.
3. Its neighbours lose their links to it. They tell everybody whose pong they cannot pass on to dial it, and their searches for a detour do the same. It gets 400 handshakes, and then sends a packet for each ping, where 40 relays had carried them in batches.

## Every place that turns to all
| Place | Before | Now |
|---|---|---|
| A poll for the lease on the atlas, or a request that the hub make one | once or twice a second | `fanout.Pause`, until one helps or the leader is prompt |
| Pings to the atlas's voters, while not caught up | five a second | while polls back off, down to two from 200 proxies |
| The tree's pings to silent proxies | three a second | `Pause`, by how many are silent |
| An inquiry among witnesses | about once a second | `Pause`, by how many have not answered |
| A voter's report of an outage, and everybody's probe of it | every 2 s | `Pause`; a report is believed for longer too |
| A poll for a proof; for referees of the time; a search behind a stranded bucket | four, five and one a second | `ShortPause`, a quarter of that, since a client waits |
| A dial on another's word | anybody | the nearest two regions, or 24 proxies |
| A wide search for a detour | all regions, three times | all regions, once in three searches. No change up to 14 regions |
| News of a leader or of an outage's end; a full centre; an operator's check of a token or recovery | once, or from one proxy | the same |

`Pause` is the time spent in vain, times the peers asked, over 160. It ends at 0.1 s for each peer, or 10 s. So a cluster of 15 hardly notices it, and one of 480 has backed off after three tries.

## Figures
Simulated, messages for each proxy in 10 s, from 20 s after some proxies began to send everything 1.5 s late. A calm proxy sends 80 pings.

| Late | Proxies | Pings before | after | Reports of outages and their probes before | after |
|---|---|---|---|---|---|
| all | 40 | 3,084 | 596 | 1,139 | 824 |
| all | 120 | 4,661 | 629 | 3,506 | 1,404 |
| a tenth | 40 | 247 | 117 | 0 | 0 |
| a tenth | 120 | 424 | 127 | 0 | 0 |

The simulator has no links, so those gains are the pauses' alone. On 80 real proxies in 16 regions, we stopped six for 3.75 s of every 5, for 40 s. Each had up to 119 to 148 sockets before, and 59 to 76 after. The fleet lost 3,589 links before and 2,325 after,
which is about those six proxies' standing links at each stop. Its four shared cores were nearly full both times, so that run says nothing of processor time. Each figure is of one run.

**400 rented machines of one core** then started at once, and played `churn`, which had twice failed to begin on 480. The idle median machine moved 3,450 packets a second, and no link was given up for want of answers before the play ended.
That start did not lose the atlas's leader, so it shows the good day and not the way out of a bad one.

## What failed, or was not built
**Backing off only while not caught up** took the last row from 424 to just 367. A proxy that is 1.5 s behind wins and loses its lease twice a second, and began afresh each time. So a poll now counts as a help only if it beats the leader's answers, and is quick enough to keep a lease.

**A budget of messages for each proxy** would need no notion of "in vain". But polls that work must not be slowed: hubs carry a fleet with no atlas leader by them, and undated requests wait for them while a voter is missing.

**A budget of dials** does not help, since 400 proxies dial once each. A limit at the sick end comes after the handshake is paid for.

## What it costs
- With no atlas leader, a large fleet notices the end of a long fault up to 10 s late. With one, half a second. The atlas's voters do not back off after a start, since all wait for them.
- Behind a stranded bucket, a busy proxy of a large fleet searches every 2.5 s and not every second.
- A proxy that is cut off from its own region and from the nearest ones has no detour, except from those that already have a link to it.
- Reports of outages still grow with the number of shelves that are out: each proxy hears one every 10 s from each of their voters.
