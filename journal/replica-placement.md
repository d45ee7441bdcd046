# How many replicas, and where

**The problem.** A stranded shelf needs an operator and may lose writes, so it should be rare. Halden's hard case is
a random 10% of 400 proxies vanishing at one instant, before any replica can be rebuilt.

**What was compared**, by `fletch-lab strand`: 40 regions of 10, 100,000 trials, the same losses for every row.
- *steward*: the production code. Nearest regions first, and in each the least loaded proxies.
- *random*: the home and any others, within the rule that a region has fewer than half.
- *aligned*: nearest regions too, but each is split into numbered teams, and a shelf keeps to one number.
- *copysets*: the fleet is split into groups, and every shelf of a group has just that group for its voters.

*Stranded* is the mean number of shelves of 400 without a majority, *any* how often there is one. *Waiting* shelves have a
majority but lost their holder, and have a stranded neighbour. If that is an express partner, their failover waits for it.
The count takes every neighbour for a partner, as in a busy region, so it is an upper bound.

| Replicas | Placement | Stranded | Any | p99 | Waiting | No replica left | Mean commit | Most replicas on a proxy |
|---|---|---|---|---|---|---|---|---|
| 3 | steward | 10.99 | 100.0% | 18 | 6.02 | 0.3737 | 22.2 ms | 6 |
| 3 | random | 10.99 | 100.0% | 19 | 7.00 | 0.3736 | 97.8 ms | 8 |
| 3 | aligned | 10.99 | 99.9% | 23 | 7.06 | 0.3745 | 22.2 ms | 8 |
| 3 | copysets | 10.98 | 98.9% | 22 | 7.04 | 0.3789 | 25.0 ms | 4 |
| 5 | steward | 3.23 | 94.8% | 9 | 3.25 | 0.0030 | 22.2 ms | 8 |
| 5 | random | 3.23 | 96.3% | 8 | 2.63 | 0.0034 | 109.7 ms | 12 |
| 5 | aligned | 3.25 | 65.9% | 14 | 1.15 | 0.0033 | 22.2 ms | 16 |
| 5 | copysets | 3.23 | 49.7% | 15 | 1.55 | 0.0035 | 26.5 ms | 5 |
| 7 | steward | 0.97 | 55.9% | 5 | 1.45 | 0.0000 | 22.2 ms | 10 |
| 7 | random | 0.97 | 62.4% | 4 | 0.84 | 0.0000 | 115.8 ms | 15 |
| 7 | aligned | 0.98 | 22.2% | 11 | 0.25 | 0.0000 | 22.2 ms | 32 |
| 7 | copysets | 0.96 | 13.3% | 7 | 0.35 | 0.0001 | 26.7 ms | 8 |

**What it shows.**
- Placement cannot change the mean. Each shelf loses a hypergeometric number of voters wherever they are, and a test holds
  every row to that. The design's estimates of 0.8% with five and 0.2% with seven were right.
- Placement decides how the same harm is bunched. Copysets halve the chance of any incident with five replicas (50% against
  95%), and make the bad ones larger (15 shelves against 9). With 2.5% vanishing (`--share 0.025`) that is 0.9% against 4.0%.
- Random placement is no safer than the steward's, and its commits take five times as long.
- Express doubles the harm in the worst case: 3.25 waiting shelves beside 3.23 stranded. The steward's layout is the worst here
  with five and seven replicas, probably because a region's shelves share voters: one that is stranded tends to mean dead
  holders among its neighbours, which in the bunched layouts are stranded themselves. A waiting shelf resumes when its partner
  does, and is recovered with it otherwise (recovery.md). `NoExpress` avoids this, for a second commit in each move.

**The choice: five replicas, laid out by the steward.** Three strand 11 shelves and leave 0.37 without any replica. Seven
strand a third as many as five, at the same commit latency, for 40% more copies; they are a setting for those who expect
such losses. No layout makes the case rare at 10%, which is why recovery has to exist.

Copysets are the one real rival. They cost 4.3 ms on the mean commit, which every checkout pays, to halve how often an event
that already needs an operator strands something, while stranding as many shelves in all. And this table flatters them: it
lays them out once, whereas under churn every replacement has to keep the groups whole. Aligned teams keep the latency but put
16 replicas on the fullest proxy instead of 8, because they ignore load. Teams that also balance load were not tried, and are
the first thing to try if incidents turn out to matter more than their size.
