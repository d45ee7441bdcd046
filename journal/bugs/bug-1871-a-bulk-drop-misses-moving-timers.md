# Bug 1871: `follow-ups drop --all` missed the timers of moving objects

State: fixed

Found by: a review of the fix of [bug 1483](bug-1483-erase-misses-a-moving-timer.md)

**How it showed.** Among six real proxies, eight objects with a timer each are written from everywhere under `--placement pull`. The command ended with 0 and left 5 to 8 of the timers, in 10 of 10 tries.

**Cause.** Each shelf lists its follow-ups, and drops them a round trip later, at its own pace. It passed over one that had left, and its new shelf might have looked already.

**Fix.** From cluster version 3, a shelf also lists those that are leaving or have left in the last 5 s. It drops them by an operation on their carriers, which finds those anywhere (`followup/chase.go`).
That operation has the state as its condition, so one that has been retried since is spared. If it does not get through, the shelf counts as unfinished, and the command fails. The real case then left none, in 10 of 10 tries.

Two shelves could count one drop: [bug 1933](bug-1933-a-bulk-drop-counts-one-twice.md).

**What lost.** Further passes cannot tell when they are done, and never end while new timers keep coming.

**What was left.** A leader remembers its departures only in memory, and up to 1 MiB of calls and as much of the others. The misses that came of that were [bug 1931](bug-1931-a-bulk-drop-misses-a-forgotten-move.md).

**Test.** `TestABulkDropTakesThoseThatMoveMeanwhile`, `TestABulkDropAdmitsThatOneIsBetweenShelves`, `TestABulkDropOfFailedOnesSparesOneThatHasMovedAndBeenRetried`.

**Cost.** Three fields in format 3, up to 1 MiB more in a leader, and an operation for each chosen follow-up that has lately moved.
