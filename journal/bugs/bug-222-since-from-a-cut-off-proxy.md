# Bug 222: a cut-off proxy first in the list had removals refused

State: fixed

Found by: a tester of the fix of bug 209

**How it showed.** With such a proxy first in `FLETCH_URL`, `remove`, `leave` and `drain` of a proxy that had joined during the cut were refused each time: it "has joined since this was asked".

**Cause.** [The command's `since`](bug-209-late-removal.md) was read from the cut-off proxy's old atlas, and the command itself went on to another proxy.

**Fix.** These commands and `recover` read it with `current=true`, which such a proxy refuses.

**Test.** `TestACommandIsNotDatedByAnOldAtlas`.

**Cost.** One more parameter of `/v1/status`.
