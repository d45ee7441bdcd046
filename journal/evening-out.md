# Placement that knows about load

## The problem
The timed simulator showed three things, none of which needs a fault.
- **Events climbed onto a sale's shelf.** One basket with the sale made another event its partner, and partners of partners migrated together. In `flapping-region`'s first
  phase the sale's holder went from 0.62 to 1.08 cores in 16 s, and checkout p99 from 206 to 365 ms.
- **Nothing moved work to an idle shelf,** such as a new proxy's, or away from a sale's.
- **Watchers outvoted buyers.** In `watched-sale` 10,000 reads a second from everywhere kept an event in Osaka that only Europe bought: p99 180 ms.

## What we do now
- **An object has one companion,** chosen by a majority vote over its operations. A block's is its counter, however many baskets it shares with a sale. Groups that migrate are made of companions.
- **A read counts for 1/32 of a write** in where an object lives. That is enough to keep an object with a thousand local readers from following one distant writer.
- **The shelves of a region tell each other their load** every second. One that is above the mean, with three times a neighbour's load, sheds some.
  It divides its last 2,048 operations into sets that share no busy object, and hands over sets that fit into half of the gap.
  A sale never fits, so its shelf sheds everything else. `gridlock` is a single set, and stays whole. The lighter objects of a set follow when they are next needed.

That one mechanism gives a new proxy its share, gives a sale room, and parts two sales. It knows nothing about shops.

| Timed simulator, 60 to 100 proxies, one run each | Before | After |
|---|---|---|
| `watched-sale`, `sale_checkout` p50 / p99 | 163 / 180 ms | 39 / 62 to 76 ms |
| `peak`, checkout p99 | 216 ms | 216 ms |
| `peak`, CPU an operation; moves a second | 445 µs; 4,481 | 447 µs; 4,573 |

The two sides of the `watched-sale` row are not alike: before is 100 proxies at a quarter of the length, after is 60 at half. An earlier state of this design, run as
before was, gave 42 / **312** ms, probably because at that length the migration falls into the last phase. The `peak` rows predate the last changes to placement.

## What lost
| Tried | Result |
|---|---|
| Shed at twice a neighbour's load | `peak` made 5% more moves, for a busiest proxy of 0.22 cores in place of 0.23 |
| Sets from the operations alone, without companions | a hold names a block and no counter, so blocks were shed from their own sale, and dragged back by the next checkout |
| A sample of 256 operations | too short to see that twelve sales shared baskets. They were parted and rejoined every second: p99 858 ms, against 772 with 2,048 |

We did not build loans within a region, which would stop baskets from mixing events there. By our count they cost as many moves as they save.
So under `baskets` shedding never ends: it is about 3% of all moves.

Load is counted in operations, not in processor time. It does not see that a proxy is also a hub, or a follower of a hot shelf.
