# Bug 2800: a small home was given a shelf that then refused its own writes

State: fixed

Found by: the audit's `room-newcomer` and `room-returning`

**How it showed.** A proxy with a share of 160 MiB became the holder of 125 MiB in objects of 200 KiB. At 78%, no further such object could be written. The shelf had had three healthy voters with room to spare.

**Cause.** Seating a home always counted as a repair, which may fill a proxy to 82%. That was for [bug 303](bug-303-a-home-never-gets-its-shelf.md), where the shelf has a dead voter.

**Fix.** It is a planned step, unless the shelf has a silent voter, or one that is as full.

**Test.** `TestAHomeIsNotSeatedIfItsShelfWouldThenRefuseWrites`. The scenarios are unchanged.
