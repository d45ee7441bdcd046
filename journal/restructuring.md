# What the restructuring cost

Between `0c6d465` and `cf69127` nearly every file was moved, renamed or split ([words.md](words.md)). Equal digests of the simulator
show that a step kept the core's behaviour. They say nothing of speed, and nothing of the tests themselves, so both were checked.

## Speed
It is no slower and no dearer. The two commits ran in turn, four times each, on an otherwise idle 32-core machine (a virtual one: AMD EPYC,
126 GiB, Go 1.26.8) that had the 40 proxies and the generator:

```sh
make build
bin/fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --report r.json
```

These are all the runs, in their order, with no warm-up. Each had seed 1, answered every operation and was `ok`, with 1,247,785 operations
checked. The figures are of the last phase: 60 s at 15,000 operations a second. "Waited" is how long the machine's processors, summed over the
whole run, waited for the host's, which had other tenants.

| Run | Commit | All checkouts, p50 ms | p99 ms | Regional checkouts, p99 in floors | CPU µs an operation | Waited, s |
|---|---|---|---|---|---|---|
| 1 | before | 22.65 | 176.8 | 1.42 | 647 | 20 |
| 2 | after | 22.51 | 175.1 | 1.26 | 608 | 10 |
| 3 | before | 22.96 | 178.6 | 1.67 | 661 | 98 |
| 4 | after | 22.45 | 175.7 | 1.27 | 600 | 5 |
| 5 | before | 22.88 | 177.4 | 1.42 | 655 | 44 |
| 6 | after | 22.70 | 177.3 | 1.58 | 633 | 33 |
| 7 | before | 22.84 | 177.0 | 1.40 | 662 | 39 |
| 8 | after | 22.68 | 176.5 | 1.34 | 636 | 24 |
| median | before | 22.86 | 177.2 | 1.42 | 658 | 41 |
| median | after | 22.59 | 176.1 | 1.31 | 621 | 17 |

The waits are the same within the noise. Every run after cost less CPU than every run before, by 5.6% at the medians, but do not credit that to
the restructuring. The host happened to be quieter for the runs after, and CPU rises with its noise: runs 1 and 8, which waited alike, differ by 2%.
And `cf69127` also contains the small fixes made between the two commits, one of which saves allocations.

## The tests
Someone who had written none of the changes read those made to the fault tests from `423eff5` to `cf69127`. Three had lost something:

| Commit | What was lost | Now |
|---|---|---|
| `807258e` | Three seeds in four got the shipped settings, so most runs of `TestSeeds` and `TestEachKindOfFaultCostsOnlyTime` lost their short timers | both also run as many seeds with short timers as they once did |
| `20aac5f`, `4a965e5` | After wrong clocks, a recovery could forget any later span of dates, and so could names that it had not touched | only dates beyond the minute that a recovery must shut out, and only in rebuilt buckets. Receipts are held to the same |
| `3da50e7` | The story of large writes on a slow disk sent four where it had sent six. Six do not all succeed: a write that has waited two seconds gets 429, as documented | a second story sends six, and allows only that refusal |

The property tests now run 500 fixed seeds where they ran 100 fresh ones, so each run tries more, but repeated runs try nothing new.
