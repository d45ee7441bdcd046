# Building a shop, at ten times the usual size

These are medians at 0de6b2c4, with the longest in brackets. Six proxies in three regions and the clients shared one core, on a machine with a load of 150 on 32.
So the waits are upper bounds, and the processor times say more.

The usual module has 10 procedures with signatures, and loads 3 files: 5 KB in all. The large one has ten times as much. A deploy was timed 5 times, and a call 11 or 21.

| ms | Usual | Ten times |
|---|---|---|
| `fletch types`, for TypeScript | 33 (36) | 69 (100) |
| for Python | 34 (38) | 76 (91) |
| `fletch deploy` | 329 (493) | 597 (794) |
| its own processor time | 33 | 82 |
| a bundle's deploy from Go | 267 (483) | 283 (508) |
| from TypeScript | 274 (499) | 533 (555) |
| from Python | 255 (439) | 453 (706) |
| `ctx.need` of 1 key or 10, by `fletch call` | 97 (159) | 93 (136) |
| from Go | 29 (102) | 24 (59) |
| from TypeScript | 35 (237) | 31 (72) |
| from Python | 27 (103) | 27 (46) |
| the same keys named, from Python | 27 (75) | 26 (54) |
| new keys: named | 51 (103) | 52 (105) |
| in one `need` | 50 (84) | 52 (91) |
| in a `need` each | 47 (78) | 149 (288) |
| `fletch test` of the storefront, in processor time | 11,600 | 127,000 |

Starting the program takes 20 ms of each command. A counter that all four interfaces raised ended at the number of their calls.

## The gap was `fletch test`
Tests should take milliseconds, and thirteen of the storefront's sixteen do. [The first timing](../testing-procedures.md#times) had only twelve of those.
Nearly all the time is one test that piles up timers, run with 20 seeds in turn. Three quarters of it is in the procedures, so the runner's own code had little to give.

| The storefront's tests, twice each, with 32 busy cores to choose from | Processor time, s | Wait, s |
|---|---|---|
| before | 17.4, 16.9 | 39, 31 |
| a test's seeds side by side | 17.0, 16.8 | 12, 21 |
| and a heap that may grow ninefold between collections | 10.7, 10.1 | 6.5, 11 |

The first seed still runs alone, and the lowest seed that fails is reported. So the output does not depend on the machine. The cost is a heap of up to nine times what the tests keep.
