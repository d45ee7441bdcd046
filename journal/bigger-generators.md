# Generators for 500,000 operations a second

**The problem.** In a run of `peak` on 400 proxies, ten generators of four cores were 13 s late. In `brownout` on one machine, the generator held back 21,000 operations.
The next goal is 500,000 operations a second and 300,000 watchers, from at most 200 cores. [load-generator.md](load-generator.md) has the first generator.

## What a core does
`BenchmarkGenerator` in `lab/agent` runs a whole generator on two cores for 10 s, over TLS, with shoppers' tokens and a history. The stand-in is another process on two other cores. It answers
reads after 30 ms and writes after 60, and sends each watcher ten states a second. The machine was busy (load average about 50), and each figure is one run.

| | Before | After |
|---|---|---|
| an operation, at 10,000 a second | 87 µs, late by 3.6 ms at p99 | 85 µs, 4.8 ms |
| opening 12,600 connections | 6.6 core-seconds, by the profile | 5.0, with X25519 alone |
| watchers for a core, at 6,000 | 4,500 | 4,970 and 5,250, with `rawio` |
| signing a token (ES256) | 46 to 60 µs | the same, but beside the loading |

**We expected a cost to cut, and found none that mattered.** Half of an operation is the two system calls and TLS, and no other part is over a tenth. At these prices 500,000 operations
a second are 43 cores and 300,000 watchers 60, so half of the 200 would be idle. A watcher that reads its socket without `net/http` might save a third. It was not built: watchers
are the product's own client, whose `stale` is part of what a run checks.

## What was the limit
Files. An attempt needs a connection, and a process with 20,000 files has room for 13,500. At 15,000 operations a second that is 0.9 s without answers. After that the generator closes
silent attempts and dials again, at 0.4 ms of its time each, and falls further behind. A sale of 6,000 a second whose waits are 4 to 10 s needs 24,000 to 60,000. Whether that was the cause of the 13 s
is not known, since that run recorded nothing that would show it, and its hosts also stole up to a fifth of the time.

| Option | |
|---|---|
| several requests on one connection | the API is HTTP/1.1, so one stuck request would hold up other shoppers' |
| **more generators, each with fewer shoppers** | chosen. `node` allowed only one for each region, and now one for each proxy. `run` had one, and now starts as many as the workload's connections need |

The price is that the order of two generators' operations is known only to within their clocks' uncertainty. On one machine that was 0.03 ms.

**The plan, which has not been run:** 55 generators of two cores at 9,000 operations a second each (0.8 of a core, and 1.5 s without answers), and 30 of three cores at 10,000 watchers each (two cores).
It assumes that a real network costs no more than loopback, which also does the receiver's work on the sender's time.

## `brownout` is better, and not cured
Operations held back on 40 proxies of 1261a67a, one run each:

| | `plain` | `exact` |
|---|---|---|
| one generator | 21,000 | |
| five | 471 | 1,502 |
| and sales get the spare slots, and a wait for a silent proxy's handshake does not count | 15 | 4,586 |

Sales had slots for three seconds, however many were free, and their retries took turns from two. We first blamed the handshakes of paused proxies, but a pause by itself held nothing back. The last two changes were measured only together.
With the exact shop the proxies leave thousands unanswered for 30 s, far more in the second run than in the first, and each of those wants up to four connections. No attempt was interrupted in that run, so they waited either
for a retry's turn or for a turn to dial. We did not find out which. A run that is late says so in its first line.

## The checker
`BenchmarkVerdict -peak.workload` made a right history of all of `record-sale` with the exact shop: 42.8 million operations, expiries and final reads included, in 2.6 GB of files. Fetching and checking it took 409 s on four cores of a busy machine, 1,005 s of processor time, and 13 GiB.
That is 23 µs and 330 bytes an operation, so nothing was changed. A third is Starlark. More cores will help little: on 32, real runs of 1.3 million took 7 to 13 µs of wall time an operation, probably since a busy object's calls are replayed one by one.

That history had no faults and no watchers. The trails of 300,000 watchers should add about 1.2 GB, and their 8 billion samples of lag about a minute of processor time. Both are estimates.
