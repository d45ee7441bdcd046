# Allotments: a worldwide sale at local speed

[The manual](../docs/allotments.md) says what they are and what they cost. Figures are from [the timed simulator](timed-simulator.md), one run each, unless
they say otherwise. "Small" is 40 regions of 3 with `--scale 0.1`, which leaves a sale at its full size. A pair such as 23/40 is p50 and p99 in ms, and *floors* are
those of the buyer's own region. Some runs predate the last changes to how a block is opened, which do not touch buyers' calls.

## The problem
When a sale goes global, every hold and checkout goes to its block. On real machines `global-on-sale` waited 175 ms at the median and 316 at p99. No protocol
for one object does much better, so the stock has to be split. The goal was 1.5 floors at the median and 3 at p99, with "sold out" still true.

## What it gives
400 simulated proxies with `--slowdown 1.4`, last phase. These runs kept no history. The same workloads are checked in the small shape, and with real processes below.

| | Exact | Allotted |
|---|---|---|
| `global-on-sale`, checkouts | 167/307 ms, 8.05/15.1 floors | 24/41 ms, **1.16/1.47** floors |
| holds | 167/307 ms, 8.05/15.1 floors | 24/41 ms, **1.17/1.48** floors |
| the busiest proxy | 1.08 cores | 0.40 |
| `hot-block`, checkouts | 158/208 ms, 7.91/10.0 floors | 24/30 ms, **1.17/1.48** floors |
| holds | 158/208 ms, 7.91/10.0 floors | 24/30 ms, **1.17/1.49** floors |

No buyer had to ask a block. Reads went from 159/294 ms to 1/7, but those are other reads: of her allotment, and of her region's copy of the prices.

`sell-out` has 60,000 seats. Its holder is killed two seconds into the sale and Sydney four seconds later, each for 20 s. Half of the seats go in the first five seconds.

| | Exact | Allotted |
|---|---|---|
| First 5 s: checkouts | 217/1,551 | 24/321 |
| holds | 211/1,520 | 24/679, and 11% asked the block |
| The rest: checkouts | 204/691 | 25/530 |
| holds | 205/550 | 34/562, and 34% asked the block |
| p99 of a rejection in the rest | 346 | 440 |
| The longest wait | 1,960 | 2,636 |

So in a sale that is over in seconds, allotments help the median, and do little for the tail. **Being told "sold out" is slower with them.**
In the small shape, with its history checked, all 60,000 seats were sold and each of 119,304 "sold out" was true. So it was with 40,000 numbered seats, and Sydney
cut off and not killed, where the longest wait was 5.4 s. No price was charged that had been replaced for more than 0.21 s.

### With real processes
30 proxies in 15 regions, with a fifth of the sale, on one machine of 32 cores whose load, mostly from other work, was 90 to 140 unless said. That load decides the
waits: even the other shoppers' regional checkouts had a p99 of up to 1,111 ms. So these runs show that the histories pass, and little about floors. With so few regions, Sao Paulo's floor is 109 ms.

| Last phase | Exact | Allotted |
|---|---|---|
| `global-on-sale`, checkouts, first run | 335/1,935 | 113/1,155, with a price that was 1.2 s old |
| second run | 268/490 | 53/200 |
| third run, at a load of 45 | 178/309, 7.44/13.2 floors | 27/126, 1.23/**3.37** floors, which misses the goal. Other shoppers' regional checkouts had 1.23/3.34 |
| `hot-block`, checkouts, at a load of 45 | not run | 23/73, 1.10/2.53 floors |
| `sell-out` of 12,000 seats, checkouts | 343/2,716 | 27/684, as a split run with two generators |

Both shops sold all 12,000, and all 45,700 "sold out" of each were true.

## Sizes and shapes
`global-on-sale`, small, last phase:

| One allotment for | With at most | Holds | Floors | Asked the block | Busiest proxy, cores |
|---|---|---|---|---|---|
| (exact) | | 163/299 | 7.98/14.7 | | 0.77 |
| a continent | its share | 52/127 | 2.58/4.77 | 0 | 0.42 |
| a region | 10 seats | 23/279 | 1.15/11.0 | 6.8% | 0.41 |
| a region | 30 | 23/40 | 1.15/1.50 | 0.2% | 0.28 |
| a region | 100 | 23/40 | 1.15/1.47 | 0 | 0.22 |
| **a region** | **its share, at first 624** | 23/40 | 1.14/1.47 | 0 | 0.18 |

An allotment must outlast the round trip of its refill. Beyond that, size only saves refills. A continent is too wide for either goal.

The 60,000 seats without faults, small, over the 22 s that they last:

| Shape | `percent` | `least` | Holds | Asked the block | Longest hold |
|---|---|---|---|---|---|
| exact | | | 162/299 | | 316 |
| continent | 50 | 4 | 55/314 | 12% | 862 |
| region | 25 | 4 | 26/319 | 40% | 1,393 |
| **region** | **50** | **4** | 24/316 | 19% | 1,351 |
| region | 75 | 4 | 107/320 | 59% | 346 |
| region | 50 | 2 | 24/314 | 17% | 1,388 |
| region | 50 | 8 | 25/318 | 27% | 1,402 |

We had expected 75% to be best. But refills come from the part that the block keeps, and when that is gone, all allotments are closed. A `least` of 2 gains
next to nothing, and leaves allotments that cannot serve a party of four. Continents do sell more of a small block by themselves, but at twice the median.
A box office can still choose them, by naming fewer regions.

**A cold start.** Opened only when the rush began, with one call after another, a third of the first two seconds' buyers went to the block, and waited as in the exact shop
(25/329 overall). From the third second on, p99 was 40 ms.

## Decisions
**Two one-sided steps.** A call that names both a block and an allotment would carry one across an ocean, and its buyers would wait. So seats travel in the
arguments of follow-ups, which run exactly once. Placement still put things in the wrong region in three ways, each of which now has a test ([bugs](bugs/early-bugs.md)).

**One copy of the prices for a region,** and not one in each allotment. A new price then costs 40 follow-ups and not 1,600, and a checkout of several blocks has one price list.
We did not put all blocks of a region in one object, since every checkout would parse them all.

**Shares follow sales, and no clock.** A region's share of what is lent is its share of the sales so far, with a quarter spread evenly. All allotments then last about equally
long, so they shrink together, and a block needs a number of refills that grows only with the logarithm of its size.

**The fallback is the exact shop.** It needed three small things: to tell the copies of a new price, to say "try again" while there are loans, and to schedule a review when its own sales make the block short.
In return, clients that know nothing of allotments can buy from the same block. A checkout that uses none of it allocates as often as before, and 128 bytes more.

**"Sold out" means what it does in the exact shop:** too few seats are free, and held ones do not count. The hard case is a release, which could give an empty allotment seats
just after it has said that it has none. Hence a closed allotment, which sends releases to the block. Counting held seats as possibly free would have kept buyers waiting until the last hold expired.

**Totals every five seconds.** With two, 1,400 allotments that reported their totals kept the holder at 0.4 to 0.6 cores, in the first design below.

**A call that is due at once is held up only by a full replica.** With one replica 75% full, the review that closes five allotments added over 4 KiB, and was refused for as long as that lasted.
Checkouts were small enough, so the block ran dry and 105 of 200 seats were sold. We weighed two other cures, and built neither. Smaller grants would only move the limit to more regions.
Exempting every follow-up would let a recurring job fill the memory that is kept for small writes. The price of our choice is that a module whose prompt calls write much can do the same, until the replica is full.

## The collapse
The first design kept a record of each region in the block. It sent one grant at a time, and awaited the reply. It passed its model test, and gave the same floors on `global-on-sale`.
On `sell-out` it left 92,056 buyers without an answer. Three things fed each other:

1. Buyers asked again at least once a second, for seats that only follow-ups could bring back.
2. Follow-ups gave way to buyers, as a wave should. They had a window of four, were refused by admission, and then backed off for up to ten seconds.
3. The records made a hold at the block take 83 µs and not 11, just when everybody came there. A report took 179.

| Change, each on top of the last | Buyers without an answer, small |
|---|---|
| Pauses that double without bound; close all allotments at once; drop closed records | We thought it cured. With `--slowdown 1.6`: 102,947. The exact shop: 0 |
| Follow-ups that are due at once may draw one more credit than any client | 39,840 |
| They are not paced for a busy holder | 48,590 |
| The block keeps only totals, and counts loans: 18 µs for a hold, 21 for a report | 0, but one waited 17 s |
| A window of 1,024 for them | 0, and 2.7 s. With `--slowdown 2.4`: 36,092. The exact shop: 59 |
| They may overdraw the credit | 0 at 2.4, with waits of up to 28 s |

Without any precedence at admission and gates, the row before the last had 65,041. It was real processes on an overloaded machine that showed the first cure to be none. Their history passed all the same.

## How it is checked
- A model test runs both modules on a map, with follow-ups in any order, and finds every seat after every step.
- The lab's history has every follow-up as a known operation, with its outcome ([how](follow-ups.md)), so the checker is as strict as for the exact shop.
- The books check each "sold out" without running a procedure: by what other buyers had asked and heard, too few seats must have been free at some moment of her wait.
- `fletch-lab sim --buyers 150` puts a sale under every fault. It found what the model test had missed: after a block was closed and opened again, a late request could open an allotment that nobody would call back.

## Not built
- **"Sold out" from the allotment.** It could be said there once every seat is sold, which would spare the holder the crowd after the sale. But while one hold is open it would not be true for good.
- **Opening again by itself,** when expired holds bring many seats back. The box office calls `open_block`.
- **Chosen seats.** A buyer gets the best of her allotment.
- **A tree of allotments.** It might serve small blocks better. Regions met the goal without it.
