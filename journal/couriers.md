# Couriers: committing on the way

## The problem
Regional checkouts were within a few milliseconds of their floor, but Halden asks about the slowest 1% of *all* checkouts. One in
twenty is remote, so those are the farthest fifth of the remote ones: 242 ms at 400 proxies, of which about 186 is the round trip. The
rest is two commits, one at home before the cart leaves and one at the event before the answer does. A hot sale's checkouts nearly all
pay both. [full-scale.md](runs/full-scale.md) had said that only the first could go, and only by making every shelf a partner of every other.

## Options
All but the last were rejected on paper.

| | What it saves | What it costs |
|---|---|---|
| [Express parcels](express-parcels.md) between regions | the commit at home | a failover waits for shelves all over the world |
| The same, but only toward a hot sale | that, for the sale alone | nothing for `peak`; the sale's 40 origins cannot fail over while its holder does |
| A cart that has been on a visit keeps a permit to go there again | that, for six checkouts in ten | a failover that freezes single objects, in every path that touches one, and in recovery |
| The taker runs before it knows that the give committed | the commit at home | undoing committed entries; and any giver's hiccup delays the taker's own region |
| **The replica whose acknowledgement commits an entry sends on what waited for it** | about half of *each* commit | reads must allow for commits that their holder has not heard of |

The last came from asking where a commit *happens*. It is not when the leader hears the third acknowledgement, but when the third disk
has the entry, and that disk is in another region. The way back from there serves only to tell the leader.

We computed it from `world.json` first, over all pairs of regions. The 80th percentile of remote waits is the p99 of all checkouts.

| ms | 40 regions: 80%, 99% | 10 regions: 80%, 99% |
|---|---|---|
| the round trip alone | 186, 250 | 154, 219 |
| as it was | 233, 302 | 194, 306 |
| no commit at home, as the first four would give at best | 209, 275 | 174, 286 |
| couriers in the nearest region | 210, 274 | 176, 233 |
| **and in the next region too** | 204, 274 | 174, 233 |

So it saves as much as abolishing a commit, and no failover depends on it. A remote region gains most, since its neighbour is on the way
to nearly everywhere.

## Why it is safe
The leader does all the counting. It hands over a pouch only when an entry lacks exactly one sure acknowledgement, with no change of voters
under way. The courier adds its own, which it has also sent to the leader, if it is sure and still in that term. That is Raft's rule,
evaluated in another place (`internal/replica/courier.go`, `spec/rejoin.pml`).

What changes is that a client can know of a commit before its holder does. Four things answered from the holder's committed state, and each
had to learn to wait: reads, reads of an object about to leave, listings, and searches for old receipts. The last could have run an
operation twice. Each has a story in `test/story/courier_test.go`.

## Measured
Old and new in turn, three times each, with 40 proxies on one machine (`reports/couriers`). Waits are p99s in ms, least to most.
"Before" is `59216cf`. The rows of `peak` are of the first version, `e6a8b31` (`first-old-and-new.jsonl`). The others are of `014f388`,
after the first wrong guess below was mended, and give each workload's second phase (`knots-old-and-new.jsonl`).

| | Before | Couriers |
|---|---|---|
| `peak`, all checkouts | 199, 199, 199 | 175, 175, 176 |
| `peak`, remote checkouts | 311, 312, 312 | 236, 237, 237 |
| `peak`, CPU µs an operation | 568, 590, 618 | 572, 585, 608 |
| `hot-block`, the sale's checkouts | 231, 239, 246 | 201, 210, 212 |
| `hot-block`, the sale's reads | 183, 187, 187 | 189, 190, 193 |
| `hot-block`, regional reads | 4.7, 6.1, 6.4 | 5.3, 7.5, 8.9 |
| `hot-block`, CPU µs an operation | 700, 713, 784 | 830, 846, 848 |
| `gridlock`, all checkouts; the longest | 257, 294, 328; 518 | 243, 257, 282; 838 |
| `gridlock`, CPU µs an operation | 6,809, 7,216, 7,370 | 8,140, 8,211, 8,392 |
| `overload`, the sale's writes a second | 10,282, 11,039, 12,068 | 9,999, 10,328, 10,895 |

With 400 proxies, ten to a machine, one run each (`reports/fleet` against `reports/couriers`): remote checkouts went from 310 to 279 ms, and the
sale's from 245 to 208.

**The price** is CPU where most operations are remote, about a sixth: an entry with a pouch is synced at once, where it could have shared a
sync. On a machine that is full that probably costs some throughput, though the ranges overlap. We kept couriers, since the slowest 1% comes
before operations per core, and at the peak's mix they cost nothing that we can measure.

The other price is paid by reads of objects that are being written from abroad, which wait for up to one commit. At the peak that does not show in the p99 of
regional reads. At [a core's full capacity](runs/capacity.md) their p99 goes from under 30 ms to 95. Not tried: doing without a
courier when its object has many local readers.

## Wrong guesses
- **"Few reads will have to wait."** At first a read waited if its object had any uncommitted change while any pouch was out. That was
  right for `peak`. But a sale's origins always have a pouch out, and `hot-block`'s regional reads went from 4.6 to 7.0 ms to 9.6 to 14.0
  (`e6a8b31`). A letter implies only the operations that are tied to it through shared objects, so now only their objects wait
  (`internal/custody/knot.go`). The first knots could keep an object for ever: a panic put there to show it fired in 1 of 438 seeds
  with couriers, and in none after the cure.
- **"A courier that acknowledges has delivered."** It may be unable to reach the addressee, and every operation then waited for its repeat.
  A sign of loss now sends that region's letters straight for ten seconds. A pouch also had no bound: forty reads of one large
  object made one of 7.6 MB. It now takes 256 KB for each entry.
- **"The simulator will find mistakes in the counting."** It passed a courier that was one voter short, because the missing voter nearly
  always had the entry a moment later. It now checks each commit against the disks ([simulator.md](simulator.md)).

## Left out
Under `pull`, a touring object would leave too soon for any read to catch it, so there are no couriers. Neither are there with
`--routes tree` or `--lavish`. Regional checkouts gain nothing: their answer has to come back from the other region anyway.
