# Beats: a busy holder is missed at the speed of the network

## The problem
A holder that died cost its checkouts about a second. Of that, 600 to 700 ms was a lease on which [no shelf's answer rests](bugs/bug-08-frozen-holder.md) any more.
The goal was 600 ms for the longest checkout. A far checkout needs about 400 of those for crossings alone: there, the news back, there again, and the answer.

## The wrong input
[Patience](patience.md) followed the gaps between a leader's messages, above a fixed floor. But what waiting costs depends on how much work is held up, and only the leader knows that.

| Option | |
|---|---|
| A short lease for all | Not built. Each stall of 200 ms would be an election, on shelves where nobody waits, and idle ones would send seven times the heartbeats |
| A flag for "very busy", by bytes proposed | The prototype. It has a second set of timers and four new numbers, and a few large values look like a sale |
| **The leader names its beat, and all timers are multiples of it** | One beat for 32 operations, between 30 and 200 ms. The old timers are the case of 200 |

## What each step gained
`brownout`, simulated at 40 proxies and `--slowdown 1.4`, seed 5, one run each. The waits are the sale's, in the phase of the faults.

| | Checkout p99 | Read p99 | Longest |
|---|---|---|---|
| before | 4.4 s | 12.3 | 27.4 |
| beats, and turns that begin after the last leader | 2.0 | 3.8 | 10.7 |
| one beat for a whole proxy, and [the changes to windows](silence-and-overload.md) | 1.9 | 2.0 | 3.5 |
| the same code, on a later tree with other timing | 3.8 | 7.5 | 10.5 |

So single runs say little here. Three wrong guesses cost most of what was left:

- **"A shelf's beat is its own."** The hot shelf had a leader at once, and then waited for the election of an idle partner that the same proxy had led. All shelves of a proxy now share a beat.
- **"Every new leader should start slowly."** That stops a cascade of elections, and keeps a call that kills its holder from killing a third. But a pause just after a *handover* then took 1.1 s to notice. A successor by handover keeps the beat.
- **"A new leader gets each parcel once."** It got most five or six times, since each parcel with a courier brought the whole outbox again.

## On real processes
40 proxies with TLS on 32 cores, from `lab/plans`, with the change to partners that is described below. The machine was not quiet: its host withheld about a quarter of the time, and the runs overlapped.

| | |
|---|---|
| `holder-fails`, killed: longest checkout of the sale | 725 and 611 ms |
| paused | 1,162 and 670 ms |
| the same runs before any fault | 629 and 509 ms |
| `stolen-time`: all proxies stopped for 33 ms of every 100 | no election, no handover |

The simulator gave 600 and 580 ms, and 758 and 890 before the last two guesses were mended. **The goal is not shown on real processes.**
With `--slowdown 2.8` it gave 1,144 and 1,207 ms. We did not measure what part of the holder's capacity that is.

## Needless elections
Simulated at 40 proxies, one run each. The two trees differ in other work too.

| | Before | After |
|---|---|---|
| `stolen-time` | none | none |
| `stutter` | none; checkout p99 5.2 s | one, of the stuttering holder; 0.7 s |

But `stutter` left 0.4% of operations unanswered, against 0.02 to 0.12% before, which we have not traced. Our run of `surge` did not fill its proxies, and so shows nothing.

## Partners, not yet changed
A new leader must fence its partners, which is slowest when a region is in trouble. We tried keeping no partners while a shelf is led abroad, and dropping them before a handover.
With that, three seeds of `brownout` had a p99 of 1.1 to 1.7 s in every class. Without it, on a later tree, they had 1.0 to 1.9 s, and longest waits of 2.3 to 3.6 s. So its gain is within the noise.

The first version **gave one object to two shelves** (seed 1030). A leader that had not finished its own fence handed over, and dropped partners that still had an earlier leader's parcel to take.
Only a leader that has fenced a partner may drop it. The change, "Keep no partners while led abroad, and hand none to a successor", is left out.

## What it costs
A busy holder's first stall of over about 150 ms is now an election, and a handover back some seconds later. Each costs its checkouts 200 to 400 ms.
Its two spare voters get about 33 more heartbeats a second. In the calm phase of the simulated `brownout`, an operation took 1,158 µs against 1,134, though that phase was half as long, and so had more of the start in it.

## Rules and numbers
We meant to end with fewer, and did not. Over this entry and the two beside it, `leastPatience`, `longestGap` and the shrinking of a silent holder's window went.
`shortestBeat`, `beatWindow`, `runsPerBeat`, `missedAfter` and `backloggedFactor` came, with rules for the beat, a missed voter, a retried request's sample and the longest turn.
