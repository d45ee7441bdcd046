# Bug 1905: under `pull`, a rush on one object leaves a backlog

State: open

**For users.** Under `--placement pull`, a rush on one object can leave 504s and a backlog of a minute. Use the default placement.

Found by: [the comparison of the placements](../placement.md)

**How it shows.** In the timed simulator, with slow cores, five regions send 700 writes a second to one block. Under `pull`, 49 to 71% of them wait over a second, on four seeds. Under the default placement, under 5% do.

**Cause.** The object must tour the shelves that want it, and serves nobody on its way. [pull.md](../pull.md) has what was tried.

**Quick refusals lost.** `high` has no bound on its crowd but the proxy's. We held it to 128 too, once an operation has waited 0.85 s. Ten simulated regions sent 6,000 writes a second to one block for 10 s, on two seeds:

| | Served a second | Admitted checkouts, p99 | Over 1 s, from 10 s after | Never answered |
|---|---|---|---|---|
| as it is | 2,828; 2,996 | 6.2 s; 5.0 s | 61%; 61% | 126; 0 |
| with that bound | 2,844; 2,189 | 5.7 s; 3.6 s | 64%; 71% | 436; 97 |
| and from when nobody has been served for 0.85 s | 2,210; 2,183 | 4.0 s; 3.6 s | 76%; 81% | 419; 311 |

A stop costs a commit however few it serves, so smaller crowds serve less, and the backlog only moves to the clients. Nor can refusals pass the test, since each costs a second.

**Test.** `TestARushOnOneBlockLeavesNoBacklog/pull` is expected to fail. It shows the backlog, and is too short for the 504s.
