# Where checkout stands at bce6f256

Forty real proxies on one machine of 32 cores, with the real shop, TLS, fsync and emulated delays. Every history was checked, and nothing went unanswered.

```sh
fletch-lab run workloads/peak.json --seconds 0.4 --regions 10 --proxies 4 --scale 0.1 --tls --seed N --fletch PROGRAM
```

| `peak`, 15,000 a second, alternately; seeds 9301 to 9303 | 1261a67a | bce6f256 |
|---|---|---|
| checkouts' median, ms | 93, 70, 67 | 23, 25, 23 |
| checkouts' p99, ms | 320, 253, 246 | 177, 182, 177 |
| CPU an operation, µs | 1,090, 1,204, 1,182 | 853, 999, 869 |

| `brownout`, at full length, the phase with its faults | Seed 7102 | 9202 | 9203 | Goal |
|---|---|---|---|---|
| the sale's checkouts, p99, s | 1.52 | 1.83 | 1.53 | 1.5 |
| its reads, which are the worst class | 1.86 | 5.46 | 1.99 | 1.5 |
| its longest wait | 2.7 | 8.9 | 3.7 | 3 |
| answers of 429 | 2,803 | 19,768 | 4,597 | |

The machine's host kept its processors waiting for 122 s in all in the first run of 1261a67a, and for 235 s in the second runs of bce6f256. In the others it was 9 to 15 s.
So the middle column of `brownout` shows what is left: when processors are short as well, a fault still brings a flood of refusals.

**Not traced.**
- Without delays between regions, a lone write with no `Fletch-Sent` takes 51 ms, which is one tick. With delays it takes its round trip. It is older than the work on speed.
- Under a threefold surge there were 11 elections, against 3 before, in one run each.
