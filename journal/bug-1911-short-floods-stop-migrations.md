# Bug 1911: short floods of one object keep its holder's other objects from migrating

State: open

Found by: [reading the code](early-bugs.md)

**How it shows.** In a story, a holder is flooded for 0.6 s of every 8.6. An object that only another region uses has not moved there after 25 s.

**Cause.** A holder counts as backlogged for 10 s after a queue, and reviews no migration meanwhile.

**What a fix needs.** Without that rule the test passes. But what reaches a full holder shows whose windows are widest, so its hot objects would go astray. To hold back only those has not been tried.

**Test.** `TestShortFloodsOfOneObjectKeepNoOtherFromMigrating` is expected to fail.
