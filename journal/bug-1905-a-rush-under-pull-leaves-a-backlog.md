# Bug 1905: under `pull`, a rush on one object leaves a backlog

State: open

Found by: [the comparison of the placements](placement.md)

**How it shows.** In the timed simulator, with slow cores, five regions send 700 writes a second to one block. Under `pull`, 49 to 71% of them wait over a second, on four seeds. Under the default placement, under 5% do.

**Cause.** The object must tour the shelves that want it, and serves nobody on its way. [pull.md](pull.md) has what was tried.

**Test.** `TestARushOnOneBlockLeavesNoBacklog/pull` is expected to fail. It shows the backlog, and is too short for the 504s.
