# Bug 305: a home that returns with less memory gets its shelf without room for it

State: open

Found by: the fixing of [bug 287](bug-287-a-newcomer-adopts-without-room.md), of which it is what remains

**How it showed.** In a story. A proxy was replaced as a voter, and came back with far less memory. It was made a voter of its shelf again.

**Cause.** The layout makes a home a voter without asking for room.

**Test.** `TestAHomeThatReturnsWithLessMemoryWaitsForRoom`, which is expected to fail.

**Failed attempt.** Checking the home like any other new voter caused [bug 303](bug-303-a-home-never-gets-its-shelf.md), which needs no unequal memory and was worse. A cure must let in a home that only takes what its predecessor had, and give another shelf to one that is truly too small.
