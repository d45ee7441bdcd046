# Silence is not overload

## The problem
After a pause of 2 s, a sale's shoppers were asked back up to 16 s later, while its holder had time to spare. Three decisions had the wrong input.

| Decision | Went by | Now goes by |
|---|---|---|
| A window's size | also requests that were lost, and room that was unused while the holder was silent | the wait at the holder alone |
| Its round trip and "full" | also requests that were sent again to a new leader, whose trips include the silence | only the others, as in Karn's rule for TCP |
| A refused client's turn | an eighth of the pace, for up to a minute | the same, but no later than half as long as the refusals have lasted |

The prototype had a state "catching up", for 3 s after a silence. The bound on turns needs none, and also covers a rush that ends for another reason. In a long overload it is an exponential back-off.

Together these took the simulated `brownout`'s longest wait from 10.7 to 3.5 s, and its answers of 429 from 10,427 to 4,844 ([the table](beats.md#what-each-step-gained)). We did not measure them apart.

## Many sales on one proxy
`lab/plans/many-sales.json` starts eight sales in one region, after proxies have joined and left. One proxy stayed at 1.4 cores while its neighbours ran a quarter as much, and the backlog grew by 3,000 a second.

It led two shelves, and balance compared *shelves*. It also wanted three times a neighbour's load, which a full holder cannot show, since its load is only what it manages.
Balance now compares holders, and one with a standing queue sheds from 1.25 times. Simulated, one run each, on trees that also differ in other work:

| | Over 1 s, first 6 s | Next 6 s | Longest |
|---|---|---|---|
| before | 8.2% | 11.0% | 17.5 s |
| after | 1.8% | none | 4.3 s |

## What is still wrong
[Draining a backlog](draining-a-backlog.md) traces what follows, and replaces the second and third rows of the first table.

**`brownout` misses its goal on real processes.** On a quiet machine, 40 proxies answered everything, but checkouts had a p99 of 4.4 s and a longest wait of 6.7 s, with 26,084 answers of 429
and the busiest proxy at 0.63 of a core (seed 9102, one run). The goal is 1.5 and 3 s. That tree still sent parcels several times, began a handover with a slow beat, and allowed turns twice as long.

**When the processors are saturated, a fault still starts a collapse.** 15 real proxies and their generator shared four cores. With a sale of 800 a second, `brownout`'s longest wait was 5.2 s,
and 1.7 s with all later changes and [that to partners](beats.md#partners-not-yet-changed). With 1,500, which filled the cores before any fault, 3% had no answer, and an operation came to cost 3.5 times as much.

The full `brownout` on 40 real proxies did the same on a machine whose host withheld time. A quarter of its operations waited over a second before the first fault, and over half had no answer after the last.
We have not traced that. We suspect shoppers' copies and their handshakes, and windows that close for a delay which the holder's own work does not cause.

`lab/plans/overlapping.json` had all answered on 40 real proxies, but its longest wait was 23 s, against 9.3 s simulated. In the simulation the sale's shelf has no quorum for 2 s.

A proxy that has itself been stopped takes what piled up at its door for overload, and asks clients back in 2 s.
