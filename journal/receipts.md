# Receipts: leave them behind

Under `pull`, an object also carries digests of what it has just left behind: see [bug 49](bugs/bug-49-pull-starves.md).

## The problem
Receipts travel with an operation's first key. A hot first key gathers 1.2 million in five minutes, over 100 MB, and must
still move in well under a second.

## Options
- **Send them ahead**, as the design suggests. It needs a second, unnumbered stream beside the parcel, a way to call the move
  off, and it does nothing for a move that is not planned, such as a pull.
- **Send them behind**, with old IDs waiting. The backlog has to chase an object that moves again.
- **Do not send them.** Nearly every ID is newer than all the receipts that were made more than a moment ago. An object carries
  its latest 256 and spills the rest into the archive of the shelf it is on. It remembers only that shelf and the newest ID
  time there. Only an ID at or before that time costs a lookup, and archives never change, so a lookup needs no commit.

We built the third (`internal/shelf/receipt.go`, `archive.go`). A parcel's size no longer depends on the object's past:
[breaking-the-rules.md](breaking-the-rules.md) measures a move with a million receipts. The other two were not built.

## What it costs
- Operations that are in flight during a move can be older than the last spill, and pay one round trip to the old shelf.
- A shelf with an archive cannot finish retiring until its receipts expire. It is empty of objects at once, and a proxy that
  leaves does not wait for it.
- A retry whose receipt is on a shelf without a majority waits, though the object itself is within reach.

The archive is bytes, grouped by the second of the ID. It has no pointers for the collector, a snapshot shares it without
copying, and a second is indexed only when somebody looks in it, which on followers is never.

## Spilling receipts that have not committed
A draft has no archive. So between a spill and its commit, a receipt could be found only in the committed object, and only committed receipts could be spilled.
Which those were was inferred, by comparing the two objects. Directed stories showed two faults in that. The inference could be wrong, and an operation then ran twice.
And an object that is lent for each operation is never committed where it runs, so it never spilled.

- **Compare more.** One more condition cures the story of the duplicate, but not the traveller, and nothing would show that it is the last one needed.
- **Count each object's uncommitted receipts.** That is exact, but the count must be kept right through expiry, gives and takes. A traveller's receipts would still all be uncommitted. It was not built.
- **Keep what is spilled until its spill commits.** The leader has those receipts in a map, and looks there before the archive.

We built the third. Any receipt may be spilled, so nothing is inferred, and the traveller's parcel stays small where it had grown to 19 MB (`TestATravellersParcelsStayLight`).
No object now has more than 257 receipts, so the index of a hot object's receipts has gone too. The price is an insertion into the map and a deletion for each receipt of a busy first key.

## Objects that move for every operation
256 receipts are little for a hot object that moves once. They are too many for a cart that moves for each operation: every move sends them all, and the taker logs them to four followers.
At a constant 200 visits a second over 150 counters, on ten real proxies, traffic between regions grew from 10 to 107 Mbit/s in two minutes. 1% of loss then stopped writes for 53 s.
Short runs over many carts had hidden it. The decision to spill had the wrong input: it looked at how many receipts an object has, and not at whether it travels.

| Option | |
|---|---|
| Carry 8 in place of 256 | A tester's probe: 11 Mbit/s. But a visitor records its receipts abroad, so it would spill into the hot holder's memory, and its retries would depend on another region. A hot object that stays would spill every four operations |
| Spill those older than a few seconds | Not built. It needs a clock, and bounds nothing for a busy object |
| Spill at home, beyond 512 bytes, if the object travels | 8.6 Mbit/s in the first ten seconds, and 9.9 after ten minutes, with 10.4 just before. With the loss, the longest wait was 1.4 s |
| **The same, beyond 256 bytes** | 8.0, and then 9.0. The guess that carts should keep more was wrong: the simulated `peak` sends 2% less too, at the same cost in processor time |

An object spills as it is lent, in the entry of its give. A move within a region goes by express, which allows no uncommitted change. So there it spills with its first write after it has arrived.
Both use the change that was there already, so no format changes, and the argument above `receipts` holds as it did.

These spills keep digests, as those under `pull` do. Otherwise any request that had been overtaken would need a lookup in another region.

**What failed.** At first every write spilled until the object's take had committed. With a backlog that was a spill every six operations. An object keeps the digests of only 16 spills, so waiting
operations needed lookups, and under `pull` the slowest waited 11.8 s. It now spills once for each arrival, and `pull` is left as it was.

**What it costs.** More shelves have an archive, and so take the life of a receipt to finish retiring. A repeat that comes after its cart has moved on may need a lookup.
After a recovery, more old IDs get 410 in place of their outcome. Carried follow-ups are bounded as before.
