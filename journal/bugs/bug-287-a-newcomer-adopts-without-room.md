# Bug 287: a newcomer adopted a shelf that it had no room for

State: fixed

Found by: two attempts to break the fix of [bug 275](bug-275-a-newcomer-has-unlimited-room.md). The second was numbered 290.

**How it showed.** With real processes. A proxy left, and one with `--memory 512MiB` joined its region. It became the holder of 500 MB, took 578 MiB, and refused writes.

**Cause.** Adoption did not ask for room, and the layout made a shelf's home a voter without asking either.

**Fix.** A proxy passes over an orphan that it has no room for, and waits for its own first report before it adopts one with data. A check of the home in the layout
caused [bug 303](bug-303-a-home-never-gets-its-shelf.md) and was undone, which left [bug 305](bug-305-a-home-returns-with-less-memory.md).

**Test.** `TestANewcomerAdoptsAShelfOnlyIfItHasRoom`.

**Cost.** Where memory is limited, an adoption waits for that report.
