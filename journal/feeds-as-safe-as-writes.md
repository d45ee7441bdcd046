# Feeds: a change is as safe as its write

## The problem
Ten bugs had two causes. Each replica dropped records whenever that suited it, and counted on the others: for a full buffer (1023, 1024), a low disk (1025), a leave (1022) or its clock (1074).
But replicas meet the same load, the same operator and often the same clock. And a reader guessed what was missing from today's limits (1002, 1003, 1026, 1027, 1052).

## Who may give up a copy
Only a feed's limits end a record. For any other reason, a proxy needs most of the stream's keepers to vouch for theirs, after it has itself stopped vouching. The replies to offers already said nearly that.
[copies.go](../internal/changefeed/copies.go) has the argument. Only the chosen options were built, and the others lost by reasoning.

| For a full buffer | |
|---|---|
| The leader holds writers back | It does nothing for a replay, or for a slow follower |
| A replica stops applying entries | Elections, freezes and changes of voters all rely on a replica having applied what has committed |
| Make the records again from the log | It takes a second copy of the shelf, from its last checkpoint |
| **The core writes blocks itself** | Chosen. The proxy is then simply slow, which the cluster already copes with |

| For a leave, and a settled status | |
|---|---|
| A field in each proxy's report | It would work only at version 3 |
| The new keeper says when it has all | It cannot tell records that have expired from those that nobody has offered yet |
| **Whoever has records withholds its answer to the probe** | Chosen. It needs no new format. Only the warning that gives the reason waits for version 3 |

## What is missing
| Option | |
|---|---|
| Log each drop in the shelf | Replicas drop at different times, and a retired or lost shelf has no log |
| Keep each stream's last dropped record | Its keys and values would outlast `--keep` |
| **A horizon: all records before this number were made by that time** | Chosen. Any keeper can make a true one from its own clock, so files of 4fe11fcb, new keepers and lost shelves need no case of their own |

A feed's birth is in the atlas, since only the controller knows when every shelf had it.

## Rewinds
A cursor beyond a rewound shelf's end used to count as caught up, until the shelf had made as many changes again. It now has its gap once the leader and all other keepers that answer are behind it.
A replica that starts over also forgets its records, whose numbers will be used again.

## What is left
- A change that wrong clocks have dated in the future stays until that date is old, unless a later one of its shelf expires first.
- `oldest` has no gap for records that every disk has lost before the first that is kept.
- A proxy of 4fe11fcb still leaves at once, and still guesses.
