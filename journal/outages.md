# Outages: ending the attempts that cannot be served, from the first second

All figures are from [the timed simulator](timed-simulator.md) at `--slowdown 1.4`, one run each. "60 proxies" is 10 regions of 6 at `--scale 0.1`.

## The problem
An attempt that needs a shelf which cannot serve should end within 1.5 s. [Warnings](failing-fast.md#stranded-shelves-warn-and-send-it-anyway) did that only once the
atlas called the shelf stranded, 6 to 7 s after the fault. Until then reads waited for their full 10 s, each on a connection of its own. And the atlas knows only of
shelves without a leader. One whose new leader waits for a partner looked healthy.

Yet a failover takes up to 1.3 s, and must not cost a refusal that sends the client away for a second or two.

## Who finds out
| | Why not, or why |
|---|---|
| The controller, sooner | Reports come once a second, and a plan and an atlas follow. And it may have died with the rest |
| Every attempt ends after 1.4 s unless it hears a sign of life | Behind slow links, or with slow disks, the sign is late too. Nothing would ever succeed there |
| Each proxy asks the shelves that keep it waiting | The origin seldom knows which shelf that is. Those on the way learn of the wait from the retry, at 0.8 s, and each would have to find out for itself |
| **The shelf's own voters tell everyone** | They know within a second, whatever the cause, and only a shelf in trouble costs any messages |

Only the last was built ([watchdog.go](../internal/core/node/watchdog.go), [outages.go](../internal/core/locate/outages.go)). A follower reports when it has heard no leader for a second,
or for two if a majority of the voters are there to elect one.
A leader reports when it has not been open for that long, or has not heard a majority. If all five voters are dead, there is still the atlas.

A follower may be the only one that is deaf. So each proxy puts a report to the holder, and that one's word ends the outage. A proxy that was paused, or is cut off, reports nothing.

## Which attempts end
A request can be stuck at the shelf, or on another shelf waiting for its object, or behind a parcel. We found no cheap way for an origin to know in time. So the first rule was blunt
([it no longer is](#sparing-the-bystanders)):
once **any** shelf has not served for 1.3 s, every attempt ends when it is 1.2 s old. A read then gets 503, and a write that has left 504. Calls that wait for their turn are exempt.

The price was that an attempt which is slow for another reason ended too, as long as some shelf was out.

A second after the report, the shelf counts as stranded, as if the atlas had said so: requests for it are warned, writes read first and so can be refused, and it is given no objects.

What went wrong on the way:
- **The limit at first counted from the attempt's start alone.** Four stories of express parcels failed, and rightly: a write that was half a second old when its holder died was
  ended during an ordinary failover. The report now says how long the outage has lasted.
- **A warning ends an attempt in 0.7 s,** which is too soon for a shelf that is merely slow to open. It now does that only if the atlas agrees. Otherwise it only sends the request by way of its bucket.
- **Attempts were at first given 1.3 s too.** With 15 real processes, 46 operations then had an attempt of up to 1.58 s, probably those whose shoppers had turned to a far region.
- **A failover can take longer than 1.3 s,** if the next voter in turn is dead too, or two partners fail over together. Three stories passed on their own seed, but failed on up to 10 of 12 others.
  Time alone cannot tell such a shelf from one without a majority. So voters that have lost their leader now tell each other that they are there ([rollcall.go](../internal/core/replica/rollcall.go)).
- **News of any leader ended the outage.** A proxy that had never needed the shelf heard of the *dead* leader for the first time, and forgot the report. That left attempts of 1.9 s.

Before, an attempt could last its whole 10 s. The lab did not yet report that figure. Now:

| A kill that strands shelves, undone after 12 to 14 s | Longest attempt | Operations with one of over 1.5 s |
|---|---|---|
| a tenth of 400 proxies | 1.87 s | 10 of 3.6 million. All began in the half second after the restart, and were answered by their shelves |
| a third of 15 real processes on a busy machine, two runs | 1.48 and 1.61 s | 0 and 1. We did not trace that one |

## Sparing the bystanders
A shelf may be stranded for hours, and all that time no read of over 1.2 s could succeed anywhere, whatever its `Fletch-Timeout`. Stories with late answers showed that, and three more ways to the same end:
- A write in the stranded shelf's region reads first, and was refused if that took 1.4 s.
- A slow request's third try goes to its key's bucket. If that was stranded, the warning ended the request, though its object was well.
- A voter that had lost touch repeated its report every 2 s. Each said that the outage was long, so it ended attempts everywhere until the holder had contradicted it.

| | |
|---|---|
| The origin asks each object whether it serves, once an attempt is slow | Behind slow links that answer is late too |
| Only attempts that are warned end | Those that left before the report would need another try and its warning, which takes them past 1.5 s |
| **All attempts from an outage's first 2.4 s end, and later ones only if they are warned** | By then every proxy warns. A bystander loses at most the attempts that it began in that time |

For that, warnings must also reach those who wait on one shelf for an object of another. So a want is warned like a request, and its taker passes that on to the origins
of its waiters, which then neither keep their other objects nor ask for them. A proxy ignores the repeats of a report that the holder has contradicted.

With 30% of 60 proxies killed for 17 s, at `--scale 0.05` and no slowdown, the longest attempt went from 1.47 to 1.64 s. 29 of 230,000 operations had one of over 1.5 s, where none had before. Those that we traced
began as the dead proxies came back, and were answered. Under `pull`, whose sale is overloaded before the fault, moves during the outage fell from about 40,000 a second to 13,000. But the
sale's backlog then took longer to clear: checkouts' p99 was 26.8 s against 24.5, and 109 operations passed the client's 30 s, against 4. We did not find out why.

Reports are no flood. A stranded shelf costs each proxy two of them and one probe every 2 s, and a lost region causes none, since its shelves elect leaders.

**What is left.** An old arrow to a stranded shelf still leaves a read only 0.7 s to go by way of its bucket. Behind links that are slower than that, it fails until the arrow is replaced.

## Where objects may go
Objects used to avoid the whole region of a stranded shelf, since any neighbour might be waiting for it. Such a neighbour now says so itself, no lane gives it anything, and it is not the centre.

A shelf may also serve everyone but one giver. Nothing shows that until a parcel is stuck, and a parcel cannot be taken back. An operation cannot wait to find out, but a migration can.
So a migration first probes its taker, and an answer is good for 3 s. On `peak` at 60 proxies that cost 0.3% of processor time (641 against 639 µs an operation).

We kept the gates as they were. They close after 0.7 s, before any report, and also for a holder that serves but is behind. So under `pull` they still ignore silence.

## A region that is cut off
On real machines, `flapping-region` stalled for 3.4 to 5 s. We suspected that shelves had gone home to Osaka between the cuts, and that probation was too short. But that
phase of the report has no election, and the worst region in every class is Osaka. It was Osaka's own shoppers. A proxy took 2 s to conclude that it was cut off, held their attempts for 0.7 s more,
and then asked them to pause for a second. Meanwhile each shopper opened a connection a second, more than the generator could keep up with.

A proxy now concludes it after 0.8 s (0.9 in the table), before a client's second attempt, and answers `Retry-After: 0`. Time in which it did not run is not counted, so a machine that
stalls is not taken for one that is cut off. Probation is unchanged.

| `flapping-region`, 60 proxies, while it flaps | Over 1 s | Checkout p99 | Longest stall |
|---|---|---|---|
| before | 1.89% | 1,052 ms | 2,974 ms |
| after | 0.07% | 793 ms | 2,115 ms |

At 400 proxies, with the first and last phases cut to 8 s, checkout's p99 in the five phases was 215, 656, 839, 430 and 235 ms. The slow links stalled for 2.8 s, and the cuts for 2.5 to 2.7 s.
The simulator has no TLS handshakes, so real machines must say whether the generators now keep up.
