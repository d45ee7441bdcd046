# Marks in the logs: every log is a witness of what it rests on

## The problem
[Witnesses](witnesses.md) keep one shelf from forgetting a write. They did not keep two shelves from forgetting different halves of a move.
A mark was in the table of the leader that heard it, and the entry that rested on it was on five disks. So a restore could keep the entry and lose the mark.
That gave two copies of an object ([bug 2001](bug-2001-a-kept-follower-has-a-second-copy.md), [bug 2000](bug-2000-a-second-copy-where-no-voter-waits.md)), keys that stayed unanswered under a clean status,
and an ID that ran twice after `fletch recover` ([bug 2100](bug-2100-an-id-runs-twice-after-a-recovery.md)).

The decision with the wrong input was the inquiry: it read the tables, when the evidence was in the logs.

## The design
The entry itself has the mark, and an inquiry reads the logs. The four rules and their argument are in `internal/core/node/neighbours.go`, and `spec/marks.pml` checks them.
