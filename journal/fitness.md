# Fitness: taking the work from a proxy that is slow but alive

Unless it says otherwise, a figure is from [the timed simulator](timed-simulator.md). "100 proxies" is 10 regions of 10 at `--scale 0.2`, which leaves
the sale at its full rate. The stutter and slow trials play the first phase of `flapping-region` for 40 s, with one fault from second 8 to second 28.

[A later entry](slow-is-not-dead.md) changes what counts as starvation and who takes over.

## The problem
Every fault that Fletch noticed was a silence. A holder that was stopped for 80 ms of every 100 still sent its heartbeats, so it kept the
sale with a fifth of a processor: the backlog reached 30,000 operations, and only then, after 8 s, did it lose its quorum. A region whose
links added 150 ms kept its shelves, and each of its commits paid that. And a region that was cut off got its shelves back 3 s after each heal, just in time for
the next cut. At 400 proxies those repeated failovers never cleared their backlog: 709,000 operations and growing, 15 s after the last.

## Who judges
| | Why not, or why |
|---|---|
| The controller, from reports | It takes a report, a plan and an atlas for each decision, and failovers must work without the controller |
| Followers, by deposing a slow leader | An election loses the draft and waits out a lease. A handover does neither. And a follower cannot tell a slow leader from a busy one |
| **Each proxy, of itself** | It alone knows how much processor time it got. It already did this for its disk. If it is too ill to judge, it is silent, and timeouts find it |

The first two were not built.

**Links.** A proxy pings one proxy of another region every 0.4 s, each region in turn. One prompt answer clears it, since a late one may be the
other end's fault. Only when 1.3 s pass without one are its links slow; it probes every 50 ms before it concludes that. Slow, cut off, deaf,
mute and just back from a pause all look the same, so they need one rule.

**Processor.** A late tick does not tell stutter from hard work, and nor does the shell's lag: a hot holder with a fifth of a processor is in a round all the time.
The process's own clock does. What counts is how late a round began, times the share of that time in which the process did not run. A holder at 1.3 cores is never unfit, and `overload` had no symptom at all.

## Not making it worse
- **Notice.** A proxy says that it is unfit for 0.9 s before it acts. Without that, Osaka's proxies hand their shelves to each other, and a fault that hits everyone
  moves everything to whoever notices last: 29 handovers among 15 proxies. With 0.6 s, 5 of 24 seeds still moved something; with 0.9 s, none of 48.
- **Probation** is 5 s, and doubles up to 40 s if a symptom comes within a minute of its end. A symptom *during* probation only starts it again: that probation
  was long enough. Doubling for every symptom would keep a region's shelves away for long after its last flap.
- **Only the fit take over.** At first a proxy on probation would do. On real processes that shared too few cores, whoever led was starved, and shelves went round.
- **Probation does not count in elections.** To matter it would have to cost three turns, 0.6 s, and after a fault that hit everyone, every failover would pay that.
- **A relay is told to go away only if a neighbour is fit.** Otherwise 390 proxies would each try all ten of a starved region, with a handshake for each.

## The wrong guess: that the atlas's round trips stand still
With the first version, Osaka's shelves left after 3 s and came back after 19, while it was still slow. A round trip was the least of 16 samples, which we took
for 48 s. But neighbouring hubs ping each other every 0.3 s. The atlas learned the slow round trips, so Osaka found itself prompt. In that run the sale
ended up in Frankfurt, and p99 stayed at 345 ms to the end. A sample now counts for five to ten minutes. So a region that stays slow for longer
than that gets its shelves back, as one that is simply far away.

## What it gained
One run each, in ms. The later code also has others' changes of the same day.

| | Proxies | Before | After |
|---|---|---|---|
| stutter: the sale's p99 from 5 s on (usual: 330) | 100 | 4,645 | 327 |
| the same (usual: 208) | 400 | not run | 529, and 270 a commit earlier |
| the same with real processes on a busy machine (usual: 403 before, 225 after) | 15 | 7,215 | 291 |
| `flapping-region --slowdown 1.4`: checkout p99 while slow | 100 | 1,127 | 646 |
| the same, while it flaps; elections | 100 | 2,100; 36 | 1,075; 0 |
| the same: while slow; longest stall; last phase against the first | 400 | collapsed | 654; 3,579; 227 against 217 |

The 529 is one second, 12 s into the fault, in which a busy block went to a neighbour's shelf and from there round Europe. Judging costs under 1% of the
processor time of an operation (531 against 535 µs at 100 proxies).

In `flapping-region` the shelves had left during the slow phase, so no cut caused a failover. The second that remains in each cut is Osaka's shoppers turning to another proxy.

## What only 400 proxies showed
At 100 the stutter was cured at once. At 400 the holder has more to read, and was soon a second behind with its sockets. That broke three things:

1. **The handover.** Raft invites the successor when it has acknowledged the whole log, and that came too late. The handover timed out and became an election, 5 s into the
   fault, and the sale's p99 was 2,198 ms. A leader that has waited 0.4 s now invites a successor to which it has *sent* the whole log. That gave 364.
2. **Its view of its neighbours.** The tree ignores late pongs, so it took itself for the last of its region, and stayed a relay. Mended, that gave 270.
3. **Its own shoppers** were by themselves more than it could serve, and 1,300 a second waited a second before trying another proxy. It now refuses them. Our first
   test for that, the loss of 40% of its time, never fired: it measured 30% of a true 80%, since a wait is only known from when a round was due. The test is now that it is 0.3 s behind.

## The second look, at 400 proxies and a slower machine
With `--slowdown 1.4` the sale's holder is at 0.8 cores before any fault, so each second of stutter leaves a backlog that takes two more to clear.
The sale's p99 was then 1,970 ms from the fifth second on, against a usual 228. We found four causes, one behind the other.

| Cause | Change | Effect (simulated) |
|---|---|---|
| The evidence was three windows of 300 ms, whether a quarter of the time was lost or four fifths | Lost time beyond a fifth adds up, to 0.3 s. That is quicker for a bad stutter, and more patient with a mild one | unfit after 0.6 s, not 1.2 |
| The notice is sized for slow links, which also delay the news | 0.4 s for starvation | the handover ends after 1.7 s, not 2.8 |
| The starved holder's throttle outlived it, and its successor took the backlog for overload. It was held to 4,000 operations a second, where it could do 12,000, and each refusal cost a second | Credits ended with their leader, and a new leader throttled nothing for 2 s. [That went too far](#a-hot-potato) | 23,000 refusals became about 2,000 |
| The stuttering proxy got no pong for 0.8 s, concluded that no neighbour was fit, and offered to relay again. A tenth of the sale's traffic then took 1.1 s | It goes by the last news that it has | no second stall |

Our wrong guess was that placement tore the sale apart. It had done so once, but not here. A faster rise of the credit was tried too, and changed nothing.
We first waited for a whole second of strain before any throttling. That left a short, sharp rush unthrottled, and a test said so.
On real machines whose hosts took a sixth of their time, a lag of 24 ms then still set off the throttle for a sale that its holder could serve: 9,588 refusals, and a p99 of 2.3 s. It now takes 48 ms.

## A hot potato
Those changes met the stutter's goal on real machines: 272 ms from the fifth second on, against 266. Then `overload` ran on machines where Osaka's host took half of its time,
and Seoul's a quarter. The holder was starved *by the sale*, since a virtual machine that asks for more loses more. It handed over after 2 s. Its successor had no throttle, was starved,
and handed over. The logs show shelves changing their leader eight times in 25 s, through Osaka, Seoul and Tokyo. The sale got 190 writes a second, and 886,000 operations were never answered.

We had assumed that starvation belongs to the proxy. It can as well belong to the shelf, and travel with it. So now:
- **A proxy that stands in for another keeps the shelf for 15 s,** even if it is starved. It still hands it back, and still yields for slow links or a slow disk.
- **A new leader is sent four times the last one's credit,** not everything, and may throttle from its first moment. The stutter costs 2,600 refusals for that in the simulator, and ends no later.

## Only a sale stays on a bad host
On 400 real proxies, the first of those rules [held six ordinary shelves on bad hosts](runs/where-the-time-goes.md#the-far-resends-were-not-the-tail) for up to 14 s. [The rule](../internal/core/node/standin.go) and its neighbour had three wrong inputs.

| The decision | Its wrong input | Now |
|---|---|---|
| A stand-in on a bad host keeps a shelf | that any shelf may be why its host takes so much | only one that has answered 4,000 requests a second for hot objects there |
| It does so for 15 s | the age of its term, which an election that it won began anew | the time since another last led |
| A proxy that stays full on a bad host diverts its clients | the length of its rounds, which the gate keeps short by keeping clients waiting | a crowded gate counts too |

We first meant to know a sale by the shelf being swamped. But a backlog is enough for that, and long rounds give one to any shelf with a hot object.
A stand-in that is stopped again and again still keeps any shelf. A sale that an election gives to a bad host may now leave at once, since it has yet to show itself there.

Shelves cannot go round. Each goes only to a voter that is fit, and a bad host stays unfit after it is relieved. In a story where every host that takes a shelf turns bad, none gets it twice, and it comes to rest.
**No gain is measured,** since neither simulator has hosts that really steal. The risk of the third change is that more clients land on neighbours that are nearly full.

## What is left
- The first 2 s of a fault are as bad as before. Most of that is the evidence and the notice. A swamped proxy's own shoppers took 9 s to get clear of it.
- An unfit proxy that keeps up is still the origin for its own shoppers, and their requests still pay for its faults.
- A leader that has died leaves its shelf to the next voter in the atlas's order, whatever that one's load. Only handovers go by load.
- A restart forgets the probation, so a proxy that crashes again and again gets its shelf back each time.
