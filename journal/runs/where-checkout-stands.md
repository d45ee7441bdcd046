# Where checkout stands

Forty real proxies on one machine of 32 cores, with the real shop, TLS, fsync and emulated delays. Every history was checked, and nothing went unanswered.

```sh
fletch-lab run workloads/peak.json --seconds 0.4 --regions 10 --proxies 4 --scale 0.1 --tls --seed N --fletch PROGRAM
```

## At 5812e315
| `peak`, 15,000 a second, alternately; seeds 20201 to 20203 | 1261a67a | 5812e315 |
|---|---|---|
| checkouts' median, ms | 89, 90, 91 | 23, 23, 24 |
| checkouts' p99, ms | 311, 314, 313 | 176, 177, 178 |
| CPU an operation, µs | 1,117, 1,058, 1,048 | 857, 874, 904 |
| time that the host took | 15 to 24% | 1 to 5% |

So that overstates the gain in waits. The quiet runs of 1261a67a below are the fairer ones.

| `brownout`, the phase with its faults, alternately; seeds 20101 to 20103 | b0a218e4 | ccb4af47, which has the same proxy as 5812e315 | Goal |
|---|---|---|---|
| the sale's checkouts, p99, s | 1.30, 1.29, 1.44 | 2.30, 1.46, 1.34 | 1.5 |
| its reads | 1.51, 1.39, 1.77 | 4.13, 2.12, 1.70 | 1.5 |
| its longest wait | 2.4, 2.4, 2.4 | 6.6, 4.0, 3.1 | 3 |
| answers of 429 | 303, 153, 449 | 10,887, 1,356, 397 | |
| time that the host took | 1%, 0%, 3% | 1%, 9%, 6% | |

**Something between those two commits seems to have lengthened the tail.** The worst run had a quiet host. It has not been bisected. The suspects are rationed handshakes, refusals by lot,
the longer gap between rounds, diverting by starved proxies, and going over a sale's waiters only every 40 ms.

On eight cores of that machine, `spin-everywhere` ([bug 780](../bugs/bug-780-endless-calls-on-shared-cores.md)) passed three times, adding 26 ms at most.

## At bce6f256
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
