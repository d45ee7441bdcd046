# Bug 305: a home that returned with less memory got its shelf without room for it

State: fixed

Found by: the fixing of [bug 287](bug-287-a-newcomer-adopts-without-room.md), of which it is what remained

**How it showed.** In a story. A proxy was replaced as a voter, and came back with far less memory. It was made a voter of its shelf again.

**Cause.** The layout made a home a voter without asking for room.

**Failed attempt.** Checking the home like any other new voter caused [bug 303](bug-303-a-home-never-gets-its-shelf.md), which needs no unequal memory and was worse.

**Fix.** A home that lacks room is left out only if it has less memory than one of the shelf's voters, and the shelf would take it beyond its whole share, or beyond 70% by itself.
So with equal memory nothing changes. After `--retire-after` the shelf retires into one that has room, and the home gets a new one.

**Tests.** `TestAHomeThatReturnsWithLessMemoryWaitsForRoom`, `TestAHomeThatStaysTooSmallGetsAnotherShelf`, `TestNoOtherShelfTakesTheRoomThatAHomeNeeds`.

**Cost.** The cluster is unsettled during that wait, and for as long as no shelf has room to inherit. The status does not say why, and a new leader of the atlas begins the wait again.
A small home may still be filled to its whole share. And a proxy first loads what is on its disk, whatever its `--memory`, and keeps the replicas in which it was not replaced.
