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

That is about 1,650 lines. The change feed's store stayed at first, and [went later](#the-second-search).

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

The digest of 30 seeds is unchanged. The simulator does not charge for maps, so it could not show a cost, and we ran no sale on real proxies. One later lost a ninth by the tree, so [visitors' forwards are hashed again](calls-that-are-no-guests.md).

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

## The parts of the atlas and of a leader
| Methods, with those of embedded and generated code | Before | After | Its parts |
|---|---|---|---|
| `atlas.Atlas` | 91 | 53 | `Roster` 8, `Electorate` 15, `Losses` 12. The restore, the resumption and an authority now answer for themselves |
| `custody.Leader` | 137 | 48 | the pipeline, which is 31 of the 48; `Tenure` 14, `Markers` 9 and `Clock` 6, which are new; `Courier`, `Handoff` and `Bulk`, which it used to embed |

For the atlas there were three ways:

| Option | |
|---|---|
| Embed structs, flattened in the encoding | Not tried. Every method would still be the atlas's own to a caller |
| Give the lists types, such as `Shelves` | Our first plan. But the golden files of released versions name each field's type, and may not change |
| Parts that are made on demand from some fields, as `a.Losses()` | Chosen. Each sees only what it is given, and the compiler inlines the making |

The price is that such a part must not be kept across an edit that adds records. What the atlas has left finds records, or turns one version into the next.

The leader keeps its pipeline embedded, since nearly every line that uses it reads `Draft` or calls `Do`. For any other part a caller now says which it means, as in `leader.Handoff.Give`.
Whether the shelf may serve had been spread over three files and four fields. `Tenure` has it, below the three ways in which an object can be alive elsewhere.

The digest of 40 seeds was the same after each step, and 202 breakages near the changes still compile. We timed nothing: the lookups and forwarding methods on a checkout's path are all inlined.

## The second search
The core had 59,967 lines. These steps took it to 57,419. **All of that gain is moves.** With what has moved counted in, it has 60,177, which is 210 more than before.

| Step | Lines of the core |
|---|---|
| The atlas's parts and their arguments | +83 |
| The leader's | +74 |
| **Moved:** all of `changefeed`, to `internal/changefeed`. It has files and locks, and other goroutines read it | −2,651 |
| `recording`, the interface by which the core now sees that | +81 |
| **Moved:** a watcher's cursor to `internal/watchcursor`, and the division of memory to `shell/memorybudget`. No core runs either | −135 |
| **Deleted:** one unused parameter | 0 |

Changes to overload, visits and narrow links then added 371. **So release 0.4.0 has 57,790 lines, and misses the 57,516 by 274.**

The simulator still runs the store and the cursor, the linter holds them to the core's rules, and `make coverage` measures them.

We expected a few hundred lines that were dead or written twice. Five searches of the typed syntax found none worth deleting:

| Search | Found |
|---|---|
| names that nothing uses, or only tests | methods of interfaces, keys of maps, and fields that golden files pin |
| fields that are never set, or never read; messages that are handled and never made | a few of old formats, and some for tests |
| code for versions 1 and 2 | only what reads their data |
| functions that are nearly alike | nine pairs, most of about ten lines, which differ where it matters |
| functions that no `Node` reaches | about 400 lines. The rest of those need their packages' private fields, like the paging of a backup's part |

`procedure` has 7,000 lines and some pools, and moving it would have met any number. It stays: a checkout runs it, and the core would then import from outside itself.
