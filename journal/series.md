# Many runs on rented machines

**The problem.** Showing that bad days are mended takes about fifty runs at 400 proxies, on some 400 cores that are paid for by the second.
A run that played for 90 to 120 s kept them for over 220 s. Five such reports say where the time went:

| Step | Seconds | Needs |
|---|---|---|
| start and settle 400 proxies | 7 to 10 | all machines |
| load 2 million objects; open connections | 3 to 5; 1 to 2 | all |
| resolve and read back | 3 to 6 | all |
| fetch the measurements, and work out the percentiles | 6 to 10 | the runner |
| fetch and check the history | 64 to 108 | the runner |

**Wrong guess.** We had expected the start and the loading to matter. Together they take 12 s, nearly all of it in the product, and any shortcut (a copy of
loaded disks, a cluster that is used twice) would change what a run's first seconds measure. They stay as they are.

| Option | |
|---|---|
| Check on the runner, in the background | It times the faults and bounds the generators' clocks by round trips. A busy runner widens those bounds, which weakens the check |
| One runner, which hands histories to checking machines | A second protocol, which must learn of everything that a later check needs. A check that runs out of memory must also be contained |
| **Runners take turns, and each run is a process of `node`** | Chosen. A run is exactly what it was, down to a generator's fresh heap, and whatever kills or hangs it ends with its process |

The runner now copies all that the generators have before it works on any of it: about 75 bytes an operation. That overlaps with the next cluster's start, but
not with anything measured, since a generator starts its next process only when the last has ended.

Turns are dealt to whichever runner is free. With fixed turns, one slow check would have stopped all machines. Every run derives its own secret, so a runner cannot
mistake a machine that is still finishing the last run for one that is ready, and all runs can use the same ports.
