# Bad days at 400 proxies: where we stand

Four decisions ended the collapses: [rolling-deploys](rolling-deploys.md), [failing-fast](failing-fast.md), [fitness](fitness.md), and placement
([crossing-once](crossing-once.md), [evening-out](evening-out.md)). Each was made in the timed simulator. This file holds them against real machines, and lists what is left.
Every real figure is from **one** run, or two where it says so ([reports](../reports/bad-days/README.md)), and every history was `ok`.

| Workload | Goal | Before | Real machines | |
|---|---|---|---|---|
| `rolling-deploy` | checkout p99 during it within 1.5 times that before; none over 3 s | 600 ms, then over 30 s | 311, then 321, then 306 ms; longest 2.0 s | met |
| `baskets` (that run's first phase) | p99 at most 400 ms | 600 | 311 | met |
| `sudden-tenth` | at most 3% over 1 s; the last phase within 1.25 times the first | p99 26 to 29 s | 2.2%; 215 against 221 ms. In the third phase checkout p99 was 19 s, and 71,209 operations went unanswered | met |
| | attempts on stranded shelves end within 1.5 s | 10 s | only once the atlas says stranded, after 6 to 7 s | **missed** |
| `flapping-region` | the last phase within 1.25 times the first | never recovered | 237 against 226 ms; in a second run 267 against 298 | met |
| | p99 at most 1.5 s in the slow phase; no stall over 5 s | 10 s | 2.9 s, and stalls of 8 to 20 s; in the second run 1.1 s, and 3.4 to 5.02 s | **missed** |
| `overload` | `regional_read` p99 at most 20 ms | | 18.9 | met |
| | `regional_checkout` at most 2 floors, beside 24,000 sale writes a second | | 2.24, beside about 13,000. The sale's median wait was 16 s, and 197,975 operations went unanswered | **missed** |
| `peak` (`overload`'s first phase) | no checkout over 750 ms | over 1 s | 981 ms | **missed** |

Both misses that concern stranded shelves and cuts have [since been mended](outages.md) in the simulator.

Not yet run on real machines: `watched-sale`, the stuttering holder, `holder-loss`, `churn`, `gridlock`, drawn workloads, and `peak` timed alternately against the code before.

## What the real runs showed that the simulator had not
- **`flapping-region` is far worse than simulated** (there: 635 ms, and stalls of 3.1 s). The generators fell up to 2 s behind in just those phases, and a wait counts from when the
  operation was due. Regional reads of all regions were as slow as checkouts, which points at the generators too. We suspect the TLS handshakes of thousands of new connections, which the simulator does not model.
  A second run, with generators of eight cores and some later fixes, was much better. They still fell 0.9 s behind. The cuts hurt Osaka's own shoppers, whose proxies were slow to send them elsewhere ([since mended](outages.md#a-region-that-is-cut-off)).
- **In that second run the busiest proxy was in Stockholm before any fault,** and the first phase's p99 was 298 ms in place of 226. Stockholm is the centre, where
  [objects that roam](crossing-once.md) meet. So that rule probably caught the sale in its first moments, and the sale did not leave. The simulator has shown the same once, with a stuttering holder.
- **The overloaded holder did 13,000 writes a second on 1.09 cores,** where earlier runs on other machines did 24,000. Whether that is the machine, the new throttle or the
  [companions' votes](evening-out.md) was unknown. It was [mostly the machines](hot-holder.md).

## Drawn workloads
Of 200 pairs in the simulator at 10 × 4, 193 passed. Four were still over 1.5 times the undisturbed p99 ten seconds after the trouble (1069, 1077, 1174 and 1175). Three were
stopped unfinished, and so have no verdict (1008, 1081 and 1123). No finished run gave a wrong answer.

We looked at four of the seven. Each has a sale of 15,000 to 40,000 operations a second. In three of them that is more than a holder can do, and refused shoppers pile up
and try again. That backlog probably outlasts the ten seconds. Draw 1174 is served in full, and its slow last phase is unexplained.

## Known and left
- A shelf that retires gives everything to one successor, and shedding must spread it afterwards.
- The first two seconds of `gridlock` ([crossing-once](crossing-once.md#where-it-stands)).
