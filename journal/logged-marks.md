# Marks in the logs: every log is a witness of what it rests on

## The problem
[Witnesses](witnesses.md) keep one shelf from forgetting a write. They did not keep two shelves from forgetting different halves of a move.
A mark was in the table of the leader that heard it, and the entry that rested on it was on five disks. So a restore could keep the entry and lose the mark.
That gave two copies of an object ([bug 2001](bugs/bug-2001-a-kept-follower-has-a-second-copy.md), [bug 2000](bugs/bug-2000-a-second-copy-where-no-voter-waits.md)), keys that stayed unanswered under a clean status,
and an ID that ran twice after `fletch recover` ([bug 2100](bugs/bug-2100-an-id-runs-twice-after-a-recovery.md)).

The decision with the wrong input was the inquiry: it read the tables, when the evidence was in the logs.

## The design
The entry itself has the mark, and an inquiry reads the logs. The four rules and their argument are in `internal/core/witness/neighbours.go`, and `spec/marks.pml` checks them.

`TestRandomRestoresLeaveOneCopyOfEachObject` restores three to eight of eight simulated proxies amid moves, and an operator follows the status:

| Build, and kind of copy | Runs | Two copies, or none | Silent loss after `recover` | Loss with no witness left | Recovered |
|---|---|---|---|---|---|
| 86c36ac3, by a first draft of the test | 600 | 11 | 21 | 91 | 119 |
| Version 4, whole disks | 1,200 | 0 | 0 | 179 | 246 |
| The same, and newer disks return amid the first elections | 100 | 0 | not judged | 7 | 9 |
| Version 4, copied files | 200 | 0 | 0 | 0 | 133 |
| Version 3, whole disks | 100 | 0 | 0 | 0 | 94 |
| Version 3, and no proxy notices its copy | 600 | 6 | 0 | 87 | 150 |

The second row shows the four rules by themselves, and the last one rule 3 alone. The two above that also have [proxies that notice copies](a-copy-knows.md).

## Options that lost
| Option | Why |
|---|---|
| Compare lanes with a shelf that was seen to go back | Built, in 86c36ac3, and removed by edce032c. It misses whatever the voters have not seen since their start, and once stopped a sound shelf ([bug 1960](bugs/bug-1960-a-sound-shelf-passes-for-old-disks.md)) |
| Hold each parcel until its giver's commit has a witness | Built ([bug 1720](bugs/bug-1720-a-move-has-no-witness-of-its-giver.md)), and removed at version 4 by c548f0c1. That commit deletes `node/heldparcels.go`, and `custody/footing.go`, which knew the last entry that had touched an object |
| Check counts of moves when lanes disagree | Both copies serve until the next parcel. It is only an alarm |
| Clients carry marks | Others read old values until that client calls, and a false mark could stop a shelf |
| Each message carries all marks that its sender has seen | It would spare rule 4 the other shelves' logs, but every parcel would grow with the cluster |

## Wrong guesses
- **That a shelf need check only its own marks.** Rule 4 was first a list in the question, and a leader that contradicted it refuted the asker. But an object may go from A through B to C. If A goes on and the newer disks of both others return, only B's marks are contradicted, and C serves a second copy.
  So every asker judges the longest log of every leaderless shelf (`BREAK_OTHERS_EXCLUDED`). It must be the longest alone: an old history on a disk that will be outvoted would otherwise stop the cluster for good.
- **That a message's own mark is enough.** An object may pass straight on by express, before its take has committed. The shelf in the middle then has no mark of the first giver in its log, so the parcel carries it. So does each parcel of a shelf that retires, whose log will be gone.
- **That noticing copies makes the old apparatus needless at version 3.** A snapshot of a folder of 86c36ac3 has no note, and voters of that release read none. So at version 3 parcels still wait, now for their giver's whole mark.
  In place of the comparison of lanes, voters that have seen a shelf go back wait for an operator. A leader has those of 86c36ac3 do the same, by claiming a move that they lack.
- **That the last state to apply an entry is the shelf's.** The test once reported two copies from a log that had since been set aside. It now asks the holders.

## What it costs
- An entry that acts on another shelf's news has one more change, of about 15 bytes. A prototype took 827, 906 and 860 µs for an operation of `peak` on eight real proxies, where 86c36ac3 took 816, 873 and 858.
- A move to a proxy that votes in the giver no longer waits for a witness. We did not time that.
- After a power cut, an answer to an inquiry has up to a mark for each shelf from each of its sender's replicas, where it had one for each shelf.
- Restarted voters that wait through a recovery need `fletch confirm-disk`. If they run on copies they are recovered too, even if they had lost nothing.

## What is left
These were reasoned, except the first.
- At version 3, snapshots that no proxy notices can still leave two copies: the table's last row. Those are snapshots of an earlier release's folders, or ones that need no new mount.
  The guarantees state that bound, and `TestASecondCopyTakesDisksWithNeitherMarksNorANote` pins it.
- A confirmed disk asks nobody. So if a newer disk returns after another shelf has gone on, and an operator confirms it against the status's advice, the object has two copies.
- A shelf that retires with nothing to give hands no marks on. Then only the proxies' tables have them.
