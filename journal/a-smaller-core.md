# A smaller core

The hand-written core had grown to 62,378 lines, and we wanted it back under the 57,516 of 86c36ac3. [Guests](guests-by-default.md) replaced several mechanisms.
This is the search for the rest. **It found far less than was needed.**

## Moved
A proxy's core never ran this code. It is no smaller for having moved.

| To | What |
|---|---|
| `internal/feedpage` | making a consumer's page from several shelves, and a cursor's text |
| `internal/merge` | merging a backup's copies, and salvage |
| `shell/targets`, `shell/patch` | what only the API uses |
| `golden/since`, `internal/collide` | test equipment |

That is about 1,650 lines. The change feed's store stays, though about 1,600 of its lines have locks or files and no `Node` reaches them: the protocol that repairs a feed is among them, and the simulator runs it.

## Deleted

| What | Lines | Price |
|---|---|---|
| A `Since` method on each kind of message. A table now has each version's first kind | 60 | none |
| The atlas's lists and searches that were written more than once, and unused methods | 70 | none |
| The shelf's own hash table, and the hashed forwards | 250 | 2 µs for each object that passes through a shelf |

The table [had served](rushes.md) a holder that every buyer's cart visited. Those carts now stay at home. Calls that cannot be guests still visit, and pay this, on a busy machine:

| µs a visit, three runs | With the table | With Go's map and one tree |
|---|---|---|
| `BenchmarkForwardsOfVisits` | 0.5 to 0.7 | 2.5 to 3.4 |
| `BenchmarkCommitOfVisits` | 2.3 to 2.7 | 3.3 to 4.3 |

The digest of 30 seeds is unchanged. The simulator does not charge for maps, so it could not show a cost, and we ran no sale on real proxies.

## Where little was found
- `deadcode` and `unused` found about 100 lines in all, and `duplicates` nothing outside generated code.
- `wire/retired.go` and the unused fields of old formats are pinned by golden files.
- The policy `pull`, 560 lines, is offered to users.
- We did not turn mechanisms off one by one. Nearly every one has a breakage that some test catches, which says that a test misses it, and not that a user would.

The size comes from mechanisms. Only a design that needs fewer will shrink it much.

## The parts of a replica
`replica.Group` had 165 methods, and any of them could touch any field. It now has 73, which hand each message and tick to a part.
Each part has its own state, and its argument above its type: `raftState`, `following`, `election`, and for one term as leader `quorum`, `leadership`, `handover`, `reconfiguration` and `echoes`.
A part acts on the rest through the small interface `driver`. The digest of 30 seeds was the same after each of the two steps.

They stay in one package, since they share Raft's log and configuration. The price is that only review keeps one part out of another's fields.
