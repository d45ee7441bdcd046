# Oldest first, and windows that stay open through a failover

## The problem
- `brownout`'s longest wait had been 2.4 s in three runs at b0a218e44. A few hours later it was 6.6, 4.0 and 3.1 s, with up to 10,887 answers of 429.
- On 400 real proxies, 1,276 checkouts of `record-sale` were never answered, although its holder made 5,000 holds a second.

We wrote throwaway counters every 20 ms, in each proxy and in the generator: each refusal with its window's state, each campaign, and each slow operation's attempts.
*Real* below means 40 proxies with TLS and their generator on a quiet machine of 32 cores. Those runs had the counters, `brownout` ended 3 s after its faults' phase, and no history was checked. Each figure is one run.

## What had the wrong input
Most refusals were of reads, at windows of about ten places that were marked full. They went on while the holder was half idle and its queue 20 ms long.

| Decision | Went by | What that did | Now goes by |
|---|---|---|---|
| Whether a window opens at the news of a leader | whether its requests had been lost, after 0.8 s | a quicker failover left it shut, and its line expired before the first answer | the news alone |
| Whether the holder is full | also the waits of the failover's own backlog | windows halved just when they were needed | only requests that left after the news |
| How fast a window grows back | a memory of 2.5 s | a third in each round trip of 0.4 s, beside an empty queue | the present wait: it doubles again as that nears zero |
| Who is next among users that are due together | the heap | all who come in a stall are due together, so the oldest could expire while newer ones left | who asked first |
| Who gets a place in a rush | chance | one who returned began again, so the longest wait was the whole overload | her age, against that of those being served |
| When an unfit voter campaigns | its turn, 2 s later | if only unfit voters had the whole log, no leader for 3.2 s (simulated) | at most a ballot after it has refused a candidate for its log |

The origin remembers whom it has given a turn. An operation's ID has a date too, which would also hold across proxies, but a bot could backdate it.
A newcomer to a long backlog now stays away for half of the age that she lacks. That saved a quarter of the refusals in the simulated sale below.

We did not end with fewer rules. One condition went. Ages, the quicker growth and the early campaign came.

## Where it stands
`brownout`, real. The p99 and the longest wait are the sale's, in seconds. The goal is 1.5 in every class, and 3.

| Seed | Code | Checkouts | Holds | Others | Reads | Longest | 429s |
|---|---|---|---|---|---|---|---|
| 20101 | before, at ccb4af477, in full and without counters | 2.30 | 2.93 | 2.92 | 4.13 | 6.6 | 10,887 |
| 20102 | | 1.46 | 1.54 | 1.53 | 2.12 | 4.0 | 1,356 |
| 20103 | | 1.34 | 1.42 | 1.44 | 1.70 | 3.1 | 397 |
| 20101 | after, with other work on the holder and the door | 1.43 | 1.50 | 1.51 | 1.49 | 2.05 | 0 |
| 20102 | | 1.57 | 1.67 | 1.67 | 1.71 | 2.43 | 0 |
| 20103 | | 1.30 | 1.43 | 1.39 | 1.53 | 1.96 | 0 |

**The longest wait meets its goal, and the p99 misses it in all three.** What is left is mostly the failover. A voter campaigns after 0.15 s. But each quorum then needs a voter of the slowed region, so the
shelf opens 0.52 or 0.70 s later. That is three or four round trips of 0.17 s: pre-vote, vote, first commit, and probably a probe of a shorter log. The backlog takes 0.3 to 0.8 s more.

| Other real runs | |
|---|---|
| `holder-fails`, seed 20502: the sale's longest checkout at another proxy | 531 ms paused, 534 killed. The 66 that took a second were all sent again after a second's silence, and then answered within 0.1 s. So they are the paused proxy's own shoppers |
| `overlapping`, seed 21: checkouts' p99; longest wait | 2.7 s; 6.4 s. Before the windows were opened it was 8.1 and 15.3 s, but that run's random kills left the sale without a quorum for twice as long |
| 28 s of `rough-day` around its power cut | 14.2 s; 16.8 s, with a change that was not kept. Before that and the open windows, 14.6 and 18.8 s. **The target of 3 and 10 s is missed**: no shelf has a leader for 9.6 s |
| a surge of three times the capacity, on two cores of a busy machine | **six elections.** Each campaign followed a real silence of 1.0 to 1.6 s at about the slowest beat, so only a longer election timeout would avoid them |

## What each change gained
| Change | Bed | Without | With |
|---|---|---|---|
| the first two rows of the table | simulated `brownout`, `--slowdown 1.9`, three seeds: 429s; longest wait | 3,231, 10,424, 304; 5.4, 6.9, 2.8 s | 1,201, 88, 0; 5.9, 3.8, 2.1 s |
| the quicker growth, on top | the same | | 648, 220, 0; 3.5, 2.9, 2.0 s |
| ages | a model line that is offered twice its pace for 10 s: longest wait, of 10 at best | 18.0 s | 11.4 s |
| ages | 200 simulated proxies, and a holder that makes 11,000 of 18,000 writes: holds' p50; p99; checkouts' p99 | 4.4; 14.1; 4.0 s | 5.1; 11.7; 3.4 s |

So ages cost the median what they save the tail. On a good day they cost a look into an empty map. With a kill in that last bed, the open windows raised the holds' p99 from 11.8 to 12.4 s, and the checkouts' from 1.10 to 1.14.

## Why checkouts were not answered
At the holder a checkout passed only 60 ms of holds, and its window's target is 60 ms higher. Each window also adds two places in a round trip, whatever the wait. With 200 origins, those alone kept thousands of holds a second coming,
and the queue so long that the checkouts' windows closed. A refused checkout then drew lots until her time was up. The last bed above shows all that but the giving up. The real run kept no counts of refusals, and its worst region was also [starved](runs/first-runs-of-the-target.md#what-only-the-machines-showed).

Two cures were built side by side.

| | Checkouts' p99; longest | Reads' longest |
|---|---|---|
| ages alone | 3.4; 7.5 s | 1.4 s |
| "Pass a lower priority's free places to a higher one that waits" | 1.3; 2.7 | 3.1 |
| **"Let a sale's checkouts pass its whole backlog of holds"** (be0939cdc), with other work on the holder | 1.0; 2.3 | 1.4 |
| both | 1.0; 2.4 | 3.3 |

## What failed, and our wrong guesses
- **That the ration of handshakes had caused the regression.** Without it, but with ages, seed 20101 had a longest wait of 8.5 s. We did not bisect, so we cannot name a commit. The old code had the same faults, and may have been lucky.
- **"Sort what has gathered for a new leader by age".** The simulated checkouts' p99 moved by −0.18, +0.10 and −0.05 s.
- **"Refuse at once for stranded shelves until some shelf has answered".** During a power cut it took resends from 30,000 a second to under 1,000, but refusals rose from 60,000 to 100,000, and the waits hardly changed.

## What is left
- Ages begin at a window's first 429, at one proxy. The door and an outage's 503s keep none.
- A power cut costs [5 s for newcomers](bugs/bug-395-a-witness-that-joined-after-the-copies.md) that no scheduling can win back. With 15 proxies and their generator on six busy cores it ended in a collapse, with and without the last option above: some operations had no answer in 30 s.
  The lab retries a closed port every 0.1 s, where the clients back off, and so dialled 150,000 times a second in the real run. Its attempts then waited up to 9 s for its own connections.
- A sale that starts at full rate, with no arrows, first leaves through its buckets' windows. Those requests are not marked hot, and some waited 5 s (simulated).
