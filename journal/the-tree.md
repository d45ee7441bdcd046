# What the tree is worth, and visits that share parcels

## The problem
Halden's brief has pointers reverse along a tree, and requests queue and batch along it. With reversal switched off, 20 proxies had been as fast as with it.
Visits reached a hot holder one by one, and it [fell short](hot-holder.md) of 24,000 writes a second.

**By default, reversal and merging give next to nothing. Batching gave little, and now gives much in a large sale.** The goal of 50,000 writes a second on two cores is missed.

**None of the figures in this file has a report.** The switches, the harness and the variants that lost are in no commit, so only the runs that name one can be made again.

## What each part gave
Switches in [the timed simulator](timed-simulator.md), on top of 251984e and never committed: 400 proxies at `--scale .25`, which leaves sales at their full rate, and 12 to 15 s of play. Each cell is one run's last phase:
µs an operation, and the p99 of all checkouts in ms. *The sale* is `overload` with 24,000 writes and 6,000 reads a second on its block, 10,000 other operations, and `--slowdown .6`.

| `adaptive`, without | `peak` | `baskets` | `hot-block` | `global-on-sale` | the sale |
|---|---|---|---|---|---|
| nothing | 524; 211 | 812; 291 | 583; 206 | 601; 293 | 567; 213 |
| reversal between regions: only the hubs at both ends hear of a move | 524; 211 | 819; 292 | 583; 206 | 601; 293 | |
| any news of moves, and any question to a hub | 541; 211 | 840; 291 | 597; 203 | 591; 290 | 561; 215 |
| merged reads | 524; 211 | 810; 291 | 584; 203 | 600; 290 | 567; 205 |
| the gap between a shelf's entries | 524; 212 | | 596; 210 | 617; 293 | 582; 205 |
| packets that linger, at origins and relays | 524; 212 | | 588; 202 | 633; 286 | 593; 216 |

- **Reversal** has little to tell. A key's bucket is in the region of its name, few objects leave that for good, and every answer corrects its origin's arrows. What pays is the news within a region: 3% of the CPU.
  `follow-the-sun`, whose sale does move, had the same waits without it.
- **Merging** took a fifth of a hot object's reads off its holder.
- **Batching of entries and packets** shows only at the holder. In `global-on-sale` that used 0.68 cores, 0.88 without the gap, and 1.09 without lingering.

| `pull`, without | `peak` | `hot-block` | its regional checkouts' p99 |
|---|---|---|---|
| nothing | 585; 623 | 811; 15,108 | 559 |
| news of moves, which also releases the wants that wait at hubs | 730; 2,296 | 1,014; 14,380 | 1,628 |
| the queue that travels with an object | 629; 1,511 | 937; 14,493 | 1,079 |
| wants that merge at hubs | 591; 541 | 819; 15,339 | 491 |

So `pull` needs reversal and its queues. Merging its wants gained nothing that seeds do not: two more gave `peak` 443 and 565 with it, and 644 and 584 without. We left it in, since these runs had none of the backlogs in [pull.md](pull.md).

## What a hot holder pays for
Profiles of real holders on a shared machine varied too much to compare. So a throwaway harness recorded all inputs of the sale's holder in the simulator, and replayed them into a fresh core on one thread. Old and new ran side by side.

| For each write | Before | After |
|---|---|---|
| messages in and out, but for Raft's | 4.9 | 2.7 |
| allocations | 106 | 90 |
| µs: decoding; the core, of which the procedure is about 11; the collector | 3.2; 29.0; 4.6 | 2.5; 24.8; 3.8 |

A real holder on an EPYC machine took 105 µs in all before: a third in the procedure, a third in the rest of the core, and a tenth in system calls. Each of its four followers is sent about 500 bytes.

## Visits queue at the hub
Entries and packets were batched already. Parcels were not: each visit had its own, and so a commit at its origin, and at the holder a take, a give, two confirmations and a record that forgets it.
One proxy in 300 has too few visits to share anything, so they must meet, and that needs custody of the carts. We had taken that for a large change. It needs no new rule: a cart goes to the hub's shelf
by express, without a commit, and the hub's shelf lends it. [Guest calls](guest-calls.md) have since replaced this.

| The sale, at `--slowdown .65` | Before | After |
|---|---|---|
| carts in a parcel | 1 | 8 |
| cores, of all proxies; of the holder | 24.5; 1.12 | 14.5; 0.97 |
| the sale's checkouts in ms: p50, p99 | 160, 232 | 161, 219 |

**A wrong guess:** we built it for the holder, which gained a seventh. Most of the gain is the origins', whose commits the hubs now share.

- **The wait follows the object's rate,** from nothing below 2,000 operations a second to 10 ms at 20,000. `hot-block` and `global-on-sale` did not change.
- **A shelf with over about 200 visits a second sends its own parcels.** Otherwise a sale with buyers in few regions would only move its bottleneck to their hubs.
- **A hub's death stalls its whole region's share of the sale** for one failover, where it had stalled a tenth. In a checked run that lost the tree's root, then 12 proxies, then the holder, the first loss took the worst second's p99 from 203 to 626 ms.
  Over the whole run the sale's p99 was 1,049 ms, against 1,131 before.
- **Carts stay on the hub's shelf** until they are needed elsewhere, so that shelf grows by its region's buyers. Sending each to its own shelf would undo the batching on the way back.

Under `overload` at its full rates, `--seconds .3` and `--slowdown .6`, the holder now serves all 40,000 writes a second, and the p99 of regional reads is 3.8 ms. Real holders are slower than that one.

**Reads** of a far object now share a request for a tenth of their round trip, not for 4 ms. The sale's holder got 2,700 a second in place of 4,800. Those reads' p99 grew by 4 to 7 ms, of 200 to 300.

## Receipts on the hot object
If the hot object is an operation's first key, it carries the receipts, and it could spill only those that had committed. At 50,000 writes a second it had thousands, and each new operation searched them up to four times.
That was half of the core's time, and it grew with every delay of a commit. An index took the replay from 20 to 12 µs a write. It has gone since, because
[an object now spills uncommitted receipts too](receipts.md#spilling-receipts-that-have-not-committed).

## On real processes
Old and new in turn, three times, on a virtual machine of 32 EPYC cores that ran all proxies and the generator, without TLS from shoppers. Every history was right, but no report was kept. The brackets have the share of the time that the host took, where it was over 5%.

| | Before (b4311a0) | After (f7b28bb) |
|---|---|---|
| `one-holder.json`, 10 × 4, with 24,500 writes a second offered for 8 s: those done | 16,564, 18,653, 17,254 | 23,583, 24,166, 14,289 (26%); and later 18,252 (9%), 23,624, 23,468 |
| its regional reads' p99 in ms | 59, 61, 38 | 35, 26, 98; 73, 31, 59 |
| `one-object.json`, 50,000 offered, the holder pinned to two cores | 22,374, 22,640, 22,734 | 35,387 (23%), 39,666, 26,409 (41%) |
| `hot-block`, 8 × 3 at `--scale .06`, each proxy pinned to a core of its own: the sale's p99 in ms | 207 (16%), 194, 278 (10%) | 210 (23%), 194, 204 |

- With 40 proxies the holder has over 1% of all reads, so their p99 is the length of its rounds. Only a run at 400 can show the goal of 20 ms.
- In the new runs on one object the generator was 4 to 5 s late. In the first two nothing was refused, and the holder used 1.3 cores, so its limit is higher.
- One core already carried `hot-block` before this work, at 0.73 to 0.82 of it.

**The length of a round.** [Another change](a-saturated-holder.md) then had parcels pass the work queue, and cut a round from 256 requests and parcels to 64 requests. That undid most of the gain:
a full holder made twice as many entries, and its helper had a quarter of the work to run ahead with. On `one-holder.json` as above:

| Requests in a round | Writes a second | Regional reads' p99 in ms |
|---|---|---|
| 64 (e4d17b3 and e4e6f69) | 14,643 (23%), 17,358 (8%), 19,315, 15,737, 17,126, 18,771 | 72, 59, 31, 37, 54, 50 |
| 224 (e4e6f69 otherwise) | 21,453, 16,689 (18%), 21,667 | 37, 96, 38 |

A round now takes 224. The simulated slow region of that other change recovered as soon with it, at two seeds, with the rule for late operations off. The rest of the loss is probably the carts that now wait on the shelf for their requests: in the replay the core took a tenth longer.

## Out of reach, and not done
**50,000 visits a second on two cores** allows 40 µs for each. A real holder takes about 90 at best. Calls on one object run one after another, and took over 20 µs each there, so they alone fill a core at that rate.
For such a sale, [allotments](allotments.md) avoid the visits.

- **Looking at a hot object once a round,** and not once for each operation, gained nothing that we could measure.
- **Foreseeing which parcels are in their lane's turn,** to spare the helper wrong guesses, was dropped when [parcels stopped queueing](a-saturated-holder.md).
- **One change in the log for a whole visit** would keep a cart out of a dozen maps, and might save a fifth of the core. It would be a second way to move objects, with its own proofs.
- **More heap and a third processor** for a busy holder gave 14,327 to 18,356 writes a second, against 15,038 to 16,268, for twice the memory.
