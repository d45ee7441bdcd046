# The proxies of 1261a67a, with the exact shop and the plain one

One machine of 32 cores (AMD EPYC) that ran nothing else, with the two shops in turn. The lab was cd28f032 in each first run, and 9d8b37c8 in each second
and in `capacity`. Every history was `ok`. The figures below were copied from the reports, which were not kept. Waits are in ms.

```sh
bin/fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --tls --shop exact --fletch OLD/bin/fletch
bin/fletch-lab capacity --shop exact --fletch OLD/bin/fletch
```

| `peak`, second phase, 15,000 a second | `exact` | `plain` |
|---|---|---|
| all checkouts, median | 72, 71 | 29, 30 |
| all checkouts, p99 | 261, 255 | 193, 195 |
| regional checkouts, p99 | 167, 166 | 78, 79 |
| remote checkouts, p99 | 369, 351 | 259, 259 |
| regional reads, median | 39, 39 | 28, 28 |
| CPU an operation, µs | 1,186, 1,214 | 1,068, 1,091 |
| expiries late, p99 | 152, 150 | |

| `hot-block`, second phase, 20,000 a second | `exact` | `plain` |
|---|---|---|
| all checkouts, p99 | 657, 647 | 349, 303 |
| the sale's checkouts, median | 429, 429 | 240, 231 |
| the sale's checkouts, p99 | 719, 674 | 361, 310 |
| regional checkouts, median | 113, 116 | 57, 51 |
| CPU an operation, µs | 909, 905 | 833, 870 |
| the busiest proxy's cores | 1.5, 1.4 | 0.9, 0.8 |
| expiries late, p99 | 1,405, 1,076 | |

| `brownout`, the phase of the faults, 11,000 a second | `exact` | `plain` |
|---|---|---|
| all checkouts, p99 | 9,026, 9,766 | 3,398, 2,971 |
| the sale's checkouts, p99 | 9,431, 10,336 | 4,000, 3,346 |
| the sale's reads, p99 | 27,508, endless | 10,105, 8,213 |
| over 1 s | 27%, 37% | 19%, 17% |
| never answered, in all phases | 1,374, 9,267 | 0, 0 |
| all checkouts, p99 in the 8 s after | 2,933, 1,697 | 416, 335 |
| expiries late, p99 | 16,597, 10,512 | |
| **held back by the generators** | 1,502, 4,586 | 471, 15 |

All four runs of `brownout` therefore say that their generator was late. Its first attempts were on time, within 4.2 ms at p99. In the first run of `exact` the host
took up to 17% of the machine's time in the last two phases. In every other phase of every run it took 7% or less.

| `capacity`, six proxies on six cores, one search each | `exact` | `plain` |
|---|---|---|
| the last rate that held | 17,764 | 24,958 |
| operations for each core-second used | 3,783 | 5,821 |
| a second for each core | 2,908 | 4,144 |
| the checked run's last phase: CPU an operation, µs | 255 | 160 |
| the same: checkouts' p99; share over 1 s | 336; 3.3% | 142; 0 |
| seconds for the search and the check | 153 | 146 |
