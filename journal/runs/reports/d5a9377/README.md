# The series of d5a9377

## one-machine.csv
Commit d5a9377 ran on a rented machine with 32 virtual AMD EPYC processors, whose host had other tenants. The systems took turns, in three rounds with seeds 23101 to 23103. Only these rows were kept, and not the whole reports.

| Rows | `fletch-lab` |
|---|---|
| `peak-40-regions` | `compare workloads/peak.json --regions 40 --proxies 2 --scale 0.1 --seconds 0.15 --hold-for 5 -- --tls` |
| `hot-block-40-regions`, `baskets-40-regions` | the same with their workloads, and `--scale 0.05 --seconds 0.2` |
| `peak-10-regions` | `run workloads/peak.json --regions 10 --proxies 4 --scale 0.1 --seconds 0.2 --hold-for 5 --tls` |
| `brownout-10-regions`, its second phase | `run workloads/brownout.json --regions 10 --proxies 4 --scale 0.1 --tls` |
| `capacity` | `capacity --hold-for 5`, with `--start` 26750 for Fletch, 22284 for etcd, 21000 and 11000 for PostgreSQL, 15876 for 1261a67a and 10080 for c9abdd3 |

- c9abdd3 cannot run the real shop, so it had `--shop plain --placement pull`.
- Time ran out in the third round. So `peak-10-regions` has two runs, and `capacity` has three of Fletch, one each of c9abdd3 and the regional primaries, and two of the others.
- Only Fletch's first search for capacity was followed by a checked run. Its answers were right, but it did not sustain the 37,582 a second: it served 35,596, with a p99 of 639 ms, 24,979 refusals and a late generator.
- The other warnings say that the generator was late: in the warm-up of Fletch's first `hot-block`, for 12 operations of the second `brownout`, and at the last step that held in three searches of the peers, which may therefore hold more.

## The runs on 400 proxies
They were played on rented virtual machines: 160 for `record-sale`'s proxies, and 80 for the others'.
`record-sale-400-3` failed because its generators were released before their histories had been fetched. `flapping-region`'s busiest machines were three quarters full before any fault.
The report of `ten-minutes` was lost. [The journal](../../final-runs-of-the-target.md) has more.

Each figure is the worst of its runs.

| What is played | p99 in its worst phase, ms | In its last | Never answered | Goals | Runs |
| --- | --- | --- | --- | --- | --- |
| Halden's peak: 150,000 operations a second | 253 | 253 | 0 | **Missed:** longest checkout, ms: **894**, goal 750<br>checkout p99, ms: **253**, goal 220<br>regional checkout p50, floors: **1.68**, goal 1.50<br>regional checkout p99, floors: **5.35**, goal 2.50<br>regional hold p99, floors: **5.59**, goal 2.50<br>regional read p99, ms: **111**, goal 10 | [run 1](peak-400-1.json.gz) (its load came late), [run 2](peak-400-2.json.gz), [run 3](peak-400-3.json.gz); d5a9377, 75 s |
| A record sale, with a fault at its height | failed (1,562; 5,939; 936) | failed (369; 276; 261) | failed (42,891; 119,098; 7,336) | **Missed:** checkout p99 in a phase without faults, ms: **failed (1,562; 2,315; 936)**, goal 1,000<br>checkout p99 in a phase with faults, ms: **failed (666; 5,939; 834)**, goal 3,000<br>longest checkout, ms: **failed (12,018; endless; 9,759)**, goal 10,000<br>operations never answered: **failed (42,891; 119,098; 7,336)**, goal 0 | [run 1](record-sale-400-1.json.gz) (its load came late), [run 2](record-sale-400-2.json.gz) (its load came late), [run 3](record-sale-400-3.json.gz) (**failed**) (its load came late); d5a9377, 85 s |
| A sale's holder is slowed and paused | 736 | 228 | 0 | Met: sale checkout p99 amid the faults, ms: 954, goal 1,500<br>longest checkout, ms: 1,921, goal 3,000 | [run 1](brownout-400-1.json.gz); d5a9377, 40 s |
| Proxies crash in waves | 319 | 302 | 0 | Met: checkout p99 of the worst phase, ms: 319, goal 3,000<br>longest checkout, ms: 1,210, goal 10,000 | [run 1](crash-waves-400-1.json.gz) (its load came late); d5a9377, 52 s |
| The busiest region turns slow, and is cut off four times | endless | endless | 1,819,569 | **Missed:** checkout p99 in the slow phase, ms: **endless**, goal 1,500<br>longest stall, ms: **endless**, goal 5,000<br>checkout p99: last phase ÷ first: **endless**, goal 1.25<br>operations never answered: **1,819,569**, goal 0 | [run 1](flapping-region-400-1.json.gz) (its load came late); d5a9377, 120 s |

400 proxies on 80 machines of 6 cores, or 400 proxies on 120 machines of 6 cores, or 400 proxies on 40 machines of 8 cores. Their hosts took up to 7% of the median machine's time, and 76% of the worst one's.
