# Bug 1844: a revert that was behind undid half an operation

State: fixed

Found by: a test of the fix of [bug 1900](bug-1900-a-revert-splits-an-operation.md) from outside

**How it showed.** A bad module went on moving units between keys on six real proxies, while `fletch revert` read the feed over 20 to 40 Mbit/s, behind one large, busy key.
In each of 15 runs, 4 to 39 operations were undone at one key and not at the other, which the report did not name. Without the busy key, none was.

**Cause.** Shelves are not read in step. So a second reading looks for changes that precede those which the first has had. It took each by itself, without the rest of its operation.

**Fix.** Such a change brings the others of its operation along, and those bring their keys' earlier changes (`undo/late.go`). All of these ran before the second reading began, so that has them.

**What lost.** Leaving such a group as `tied` is simpler, but leaves keys that nothing else has changed.

**Test.** `TestALateChangeBringsTheRestOfItsOperationAlong`.

**Cost.** The command keeps the second reading's changes in memory, with the old values of those that meet its conditions.
