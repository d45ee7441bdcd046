# Checking histories

## The problem
Every run must check all of its operations, up to 15 million records at peak, for values as well as versions. The
simulator checks 100,000 small histories, so a false alarm in one of a thousand is too many.

Versions nearly give the order away, but three things hide it. An absent key is version 0 in every one of its absences,
so a deletion does not say which life it ended. A procedure may leave a write key alone, so two calls can both report
version 7. And an operation of unknown outcome may be anywhere after it was sent, or nowhere.

## Options
1. **Porcupine alone.** It knows nothing of versions and is exponential in the overlap. It stays as the cross-check.
2. **A dependency graph, then a replay in version order.** Not built. Each of the three ambiguities needs edges to be
   left out and values to be marked as unknown, so that "OK" would mean "nothing found", most weakly after faults.
3. **The graph for guilt, and a serial replay for innocence.** Chosen. The graph has only certain edges and yields a
   short cycle. Then a search builds one order and replays it from an empty store, and only that gives OK. A move that no
   pending operation could need to precede is made at once; calls that are ready together are replayed on all cores.
   When no such move is left, the search guesses among the moves that bear on the most urgent operation, and at a dead
   end goes back to the last guess that touched the keys at fault.

A successful call of the shop changes all its write keys, so a run of the shop without unknown outcomes needs no guess.

## Numbers
On a shared machine with 32 cores, so the times are rough.

| History | Result |
|---|---|
| The shop, 2 million objects, 11 million operations, 15 million records, `GOMAXPROCS=8` | 80 s with the books; 17 GiB at most, with the generator's own |
| The shop, 100,000 operations, 1,000 of them unknown, all or none of which had happened | OK in under 4 s |
| 300 random operations on 10 keys, with deletions | 0.6 ms |
| 235 histories of the simulator | median 1.0 ms, worst 96 ms |

## Wrong guesses
- **A budget for the whole search.** A legal history of a million operations with ambiguous procedures was given up after
  128,015 of them. Remembering which guesses had been wrong took that to 358,788, and changed little on small
  histories. The cost was not exponential: each wrong guess just undid tens of thousands of unrelated moves. The budget
  now starts anew with every advance, and that history passes in 27 s.
- **That the simulator's histories would be easy.** During an outage hundreds of operations on three keys overlap. With
  500 operations, 3 keys, 30% deletions and an overlap of 200, 107 of 200 legal histories were undecided after a million
  steps. The first real seeds also had up to 599 unknown outcomes, and one with none took 94 s to end undecided.
  Counting "undecided" as a pass was never an option. But the simulator sees the logs: it fills in the unknown outcomes,
  and passes the order of commits as a hint. A hint only sorts the guesses, so it cannot make a wrong history pass. With
  it, those 235 histories took no wrong guess at all.

## Limits
[Unknown-outcomes](unknown-outcomes.md) has what was done later about unknown outcomes and memory.

- Without a hint, many overlapping deletions or unknown outcomes on few keys can end as `undecided`, which fails the run.
- The search stops at the first answer that it cannot explain, and the graph shows one cycle.
- It relies on a deletion using up a version.
- If nobody learned the outcome of a creation, and its version shows only through a procedure's `.version`, the search
  may not guess that version and raise a false alarm.
