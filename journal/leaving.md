# Leaving: a planned change should cost less than a crash

## The problem
One run of `churn.json` stalled 2.5 s (`reports/couriers/churn-40-3`), twice as long as its kills usually do. We had blamed a leave,
since the report gave that stall to one. But a stall counts for every fault of the ten seconds before it. By the timeline, the
slow operations were due in the second in which a proxy was killed, 3 s after it had joined.

## A handover to the dead
The simulator, given the same order of faults at 10 × 4, had a wait of over 2 s in 38 of 40 trials. A newcomer's shelf is handed to it
once it has been healthy for 2 s, and a voter counts as healthy until it has been silent for 1 s. So the leader invited a dead
heir, served nothing for 1.5 s and stepped down, and only then did the others begin to miss it.

| Option | |
|---|---|
| Take the invitation back and serve on | Unsafe. It may yet arrive, and it overrides the leases |
| Hand over only just after hearing from the heir | Narrows the window, but a death inside it costs as much. Not built |
| Stand again as soon as the heir is missed (chosen) | Nobody's lease forbids the old leader's own candidacy, so this is an ordinary election of two round trips |

It stands again only if the heir is silent. Were it to do so for an heir that answers but cannot win, a proxy that is stopping would
pick the same one for ever. The longest wait of the median trial fell from 2.7 s to 0.75 s.

## What that uncovered
The worst of those trials still had 2.1 s, and this time in a leave. An errand chose the retiring shelf as its host, found it not
open, and fell back on its own origin, with the sale's block as luggage. The block then moved ten times in 1.5 s.
A second trace showed a want waiting at a sealed shelf for a cart that the shelf had declined.

In the simulator, 32 trials of each row, a sale of 500 a second. "Longest" is each trial's longest wait, in seconds.

| | The sale's holder leaves: median and worst longest; waits over 1 s | One proxy of each region leaves |
|---|---|---|
| Before | 1.04, 1.20; 130 | 0.99, 1.62; 25 |
| Errands go to the heir | 0.98, 1.09; 134 | |
| and a sealed shelf passes on its waiters | the same | |
| Errands go to the heir, and a sealed shelf sends requests back to the records (chosen) | 0.59, 0.82; 0 | 0.95, 1.13; 5 |

We had expected most from passing on the waiters, which a sealed shelf drops. It changed no figure, with or without the last row, so we left
it out. The first 40 trials now have 0.65 s at the median and 1.2 s at worst. In 96 more, with five random joins, leaves, kills, silent
crashes and restarts in the sale's region, the longest wait was 1.9 s.

## Real processes disagreed
With all that, every leave of the sale's holder still stalled 1.2 s. Our simulated shoppers ignored a 503's `Retry-After`, and the
simulator has no relays. These are three runs of each commit, in turn ([reports/leaves](runs/reports/leaves)), as ranges in ms.
The first two changes are set against `4e04343`, and the third against the second.

| Change | Figure | Before | After |
|---|---|---|---|
| The above | p99 of `sale_checkout` | 378 to 883 | 379 to 421 |
| | a run's longest stall | 1,210 to 1,632 | 1,201 to 1,377 |
| A proxy that is stopping says `Retry-After: 0`, not 1 | the longest `regional_checkout` | 1,056 to 1,060 | 248 to 336 |
| | a run's longest stall | 1,218 to 1,517 | 1,344 to 1,352 |
| A leaving proxy is replaced as a relay while it still works | a run's longest stall | 1,199 to 1,363 | 739 to 760 |

Two of the second change's runs "before" had over 100 s of stolen CPU, against at most 35 s after. The third was quiet: 1,057 and 1,218.

The other way to spare those shoppers their second was to serve them until the end. That turns certain refusals into broken
connections at the exit, so we did not build it. Fletch's own clients already went on at once if they knew another proxy.

After `Retry-After: 0` we guessed that the remaining 1.2 s was a 429 from the heir. Six short runs had none, and their timelines put the
slow requests 3 to 4 s after the leave began, when the proxy exits.

What is left, going by the simulator, is three trips between continents: a cart that was sent to the sealed shelf must come back before it can set out again.
