# The slowest baskets, beside one PostgreSQL

## The problem
The goal is the best p99 of all checkouts on 40 regions. In the first comparison, one run each, Fletch had 265 ms in `peak` and 355 in `baskets`. One PostgreSQL had 242 in both.

## The floor
We drew 200,000 checkouts of each workload and worked out their ways from `world.json`, with every event in its own region. Sales' checkouts were counted as fast, which can only lower these figures.

| p99 of all checkouts, ms | `peak` | `baskets` |
|---|---|---|
| one round trip to the farthest event, and no commit | 186 | 238 |
| with a commit on each way, by [couriers](couriers.md) | 203 | 254 |
| the timed simulator before this work, with 2, 3 and 10 proxies in a region | 211, 212, 210 | 295, 295, 301 |
| one primary in Dubai, with its standby | 238 | 238 |

**So `peak` had nothing to remove.** We had suspected buckets, the tree, cold hints and too few proxies. A wrong shelf or a bucket costs 0.3 ms, inside one region, and no checkout follows the tree.
The 265 came from a host that stole 16% of the time. A quiet one gave 215.

**And `baskets` cannot be won while events live with their buyers.** A quarter of its ordinary checkouts need an event in a random region, and the farthest pairs are 250 ms apart. Nobody is that far from Dubai.
To tie, Fletch would have to move the events of outlying regions inward, and their own buyers, four in five, would pay for it. PostgreSQL's median is 140 ms for that reason.

## What could be removed
We traced the slowest 160 of 12,000 checkouts in `baskets` (40 × 2, `--scale 0.1 --seconds 0.25`). Above 300 ms most were baskets of a sale and one other event, which crossed twice.

1. **A third region was asked late.** A request visits a sale that has left the region of its name, and the sale's holder then asked for the other event. Now the request asks on its behalf as it leaves.
2. **The other event was still on loan to the sale,** for an earlier basket. Its home dropped the new want, since "the object is on its way there". It had left again when the request came. Now that want waits at home.
3. **A basket with a busy event of its own asked the sale to come.** Origins do not know a far shelf's remote load, so they ranked the two sides otherwise than its holder, which declined. Now it goes to the sale at once.

| Timed simulator, p99 of all checkouts | Seed 1 | 2 | 3, at 40 × 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| before | 295 | 291 | 302 | 294 | 294 | 294 | 291 |
| 1 alone, only for a sale that the origin knows to be hot | 280 | 280 | 282 | 284 | 284 | 286 | 286 |
| 2 alone | 288 | | | | | | |
| 3 alone | 292 | | | | | | |
| 1 for known sales, and 2 | | | | 279 | 284 | 282 | 280 |
| the same, and 3 | 279 | 286 | 284 | 283 | 283 | 285 | 283 |
| 1 for any visit, and 2 | 283 | 287 | 288 | | | | |
| **the same, and 3 (kept)** | 278 | 280 | 285 | 279 | 280 | 279 | 278 |

The sales' checkouts went from 326 to 342 ms to 275 to 280, in seeds 1 and 4 to 7. Processor time is the same within 1%. Commit 64567cfe7 has the variants.
We first dropped the third change as noise, and put it back when the other two did worse without it. A fourth, taking borrowed objects along to a neighbouring shelf, changed no figure at all by itself.

**Elsewhere.** `gridlock`'s first phase improved in four runs of four, for example from 769 to 694 ms, and its second is unchanged. The longest basket is no shorter: 674 to 1,080 ms, against 605 to 1,048.
One drawn workload (1025), with the first two changes, ended at 421 ms against 349. That is one run, of a figure that is [noisy](going-home.md).

A story for the first change showed one more fault. Asking ahead for an operation's *first* key marked it as counted, which was also the sign that a request had probably run already. It then left its cart behind. That key is no longer marked.

## What is left
Of the 25 ms above the floor, about 8 are syncs and hops, as in `peak`. The rest are baskets that meet an event on loan or a sale that is migrating, triangles of three far regions, and baskets that borrow a far event and then commit at home,
which takes 10 ms longer than a visit. A reduced `--scale` makes the first two more common, since sales keep their rate while events get fewer.
