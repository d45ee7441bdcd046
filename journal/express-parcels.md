# Express parcels: one commit for a checkout over two shelves

## The problem
A checkout's cart is rarely on the shelf of its event. Give, then take, is two commits in a row: 2 floors before any noise.
Letting carts stay where they visited helps the checkouts that continue a hold, but in `peak.json` four in ten buy outright
with a fresh cart, so the slowest 1% would always pay twice. This was known from the design, before anything was measured.

## Options
| | What it buys | What it costs |
|---|---|---|
| One log for a region's proxies | one commit | one proxy's core and memory carry a region (9,400 operations a second at 1,000 proxies); its failure stalls all of it |
| Carts that move ahead of need | nothing for a first operation | needs to know what a cart is |
| A take that is conditional on the give | one commit | if the give is lost, the taker must undo committed entries, and all that followed on the hot object |
| **The take is the truth; the giver's next leader finds out** | one commit | a failover must ask the neighbours |

The first three were rejected on paper. The fourth is `internal/custody/express.go`; `--no-express` turns it off, so both
sides can be run on any commit. The figures of both are in the page that `make figures` writes to `out/`.

## Why it is safe
Only committed state travels, only to shelves that the giver's log already names as partners, and a new leader fences every
partner before it serves. No lease or clock is involved. `spec/parcels.pml` checks it, and breaks each condition in turn.

Two things were easy to miss. An object that an uncommitted operation has merely *read* must not go by express: its next holder
could change it and answer, and a later read at the giver would still miss the first operation, which is a cycle. And
partnerships change one step at a time: "removed, then added again, both uncommitted" looks like a partner in both the draft
and the committed state, while a log between them has none.

## Remote checkouts: the relay
A parcel is addressed to a shelf before it leaves, but an origin seldom knows which shelf of a far region has the event: each
proxy sends 19 remote operations a second over 20,000 events. Asking first costs a second round trip. So the cart goes to the
shelf of the key's bucket, which passes it on. At first that cost a third commit, and we had estimated that 350 ms would still
hold. It did not in the ten-region world, where Singapore's floor is 67 ms:

| 40 machines, 10 regions of 4 | `remote_checkout` p50 | p99 |
|---|---|---|
| the relay commits first (`peak.json`, one core each) | 191 ms | 384 ms |
| the relay passes it on by express (`hot-block.json`'s background, two cores each) | 184 ms | 317 ms |

The two lines are from different runs, but the difference at p99 is exactly Singapore's one commit. An object that has only just
arrived may go on at once, because its sender keeps offering the same state until the take commits. If the relay's leader dies,
its successor notes the object as passed and leaves it out when the parcel comes again.

We considered parcels addressed to an *object* instead of a shelf. That is two-phase commit with the event as coordinator, a
second custody mechanism, and a table of decisions that must travel with hot objects. The relay took 60 lines.

## The price
A shelf cannot finish a failover while a partner has no majority; `journal/replica-placement.md` counts how often. Partnerships
are therefore only inside a region, and end when the partner stalls or two minutes pass without a parcel. The origin's own
commit before a remote visit remains: hiding it would make every shelf a partner of every other. [Couriers](couriers.md) later halved it.
