# Bug 1911: short floods of one object keep its holder's other objects from migrating

State: fixed

Found by: [reading the code](early-bugs.md)

**How it shows.** In a story, a holder is flooded for 0.6 s of every 8.6. An object that only another region uses has not moved there after 25 s.

**Cause.** A holder counts as backlogged for 10 s after a queue, and reviews no migration meanwhile.

**Fix.** Only the objects whose own requests came out of the backlog are held back, with those that would move with them.
What reaches a full holder for those shows whose windows are widest, so without any rule they would go astray. An object that is hot during the flood waits in the same lane, and still stays.

**Test.** `TestShortFloodsOfOneObjectKeepNoOtherFromMigrating`.
