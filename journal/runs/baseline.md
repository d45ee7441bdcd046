# The baseline

The first commit on which a checkout worked from start to finish is `c9abdd3`. "The baseline" means that commit, with `--placement pull`.
`git worktree add ../baseline c9abdd3` brings it back.

`fletch-lab run workloads/peak.json --regions 10 --proxies 4 --scale 0.02 --placement pull` ended with `ok`, with 250,060
operations checked (`reports/baseline-first.json`). It ran on a 32-core machine that had other work, at 3,000 operations a second:

| Class | p50 | p99 | p99 in floors |
|---|---|---|---|
| `regional_checkout` | 22.5 ms | 273.8 ms | 12.4 |
| `regional_hold` | 22.2 ms | 238.0 ms | 9.9 |
| `remote_checkout` | 190.4 ms | 378.3 ms | 10.2 |
| `regional_read` | 0.7 ms | 154.8 ms | |

CPU was 1,938 µs an operation, and a proxy had 93 MiB.

It is not a naive baseline: express parcels were there from the first commit, which is why its median is 1.1 floors and not 2.
Its tail is what `pull` does to a region when one operation in twenty comes from abroad and takes the event with it.

## Switches that have been taken out
`--lavish` ([thrift](../thrift.md)), `--no-express` ([express-parcels](../express-parcels.md)) and `--routes tree` ([placement](../placement.md)) each lost
their comparison. The last commit that has all three is `0c6d465`.
