# The first audit

The first audit checked Fletch from outside, until [the check of every promise](../../audit/promises/README.md) [took over its faults](../a-manual-that-can-be-read.md#dead-weight). Its code is in `audit/` at 0de6b2c4. It was written from Halden's requirements, these documents and the API's description,
without sight of the implementation, and shares no code with it. The counts on this page come from [audit/results](../../audit/results).

**Commit fb99f0f was audited on ONE machine. Every promise that was tried held, over 2,087,929 operations.**
**The last audit on [separate machines](#on-separate-machines) was at 5a01a24,** and the product has changed since. On one machine `kill -9`
keeps the page cache, so this audit does not test `fsync`, and it has neither a real network nor TLS for clients.

## At fb99f0f
Each row ran once, several at a time on 16 shared cores, with the audit as of be579d7. Unless it says otherwise, it had 5 regions of 3 proxies
with the world's delays, 5 replicas and `adaptive` placement. The load has two hot sales, and sends 15% of its writes to two proxies at once.
The 31 usual faults are crashes, pauses, partitions, old and empty disks, clock jumps, lost regions, churn, rushes, and combinations of them.

| Faults | Operations checked | Longest write | Result |
|---|---|---|---|
| All 31 usual faults, `adaptive`, `-rate 800` | 540,892 | 29 s | all held |
| The 31, `pull`, `-rate 200` | 144,044 | 24 s | all held |
| The 31, with 7 replicas and `--routes tree` | 271,984 | 17 s | all held |
| 24 of them, with 3 replicas; not those that can take two voters of three | 214,887 | 25 s | all held |
| The 31, in 8 regions of 4 | 418,368 | 30 s | all held |
| 21 damages to files; 20 kills in the middle of joins, leaves and graceful restarts | 230,195 | 4 s | all held |
| Those 20 kills, under `pull` | 53,892 | 8 s | all held |
| Rushes of 8 to 32 s under `pull`, most with another fault at their height | 111,550 | 30 s | all held |
| A rolling upgrade from an earlier build; four regions down; a drain to three; a running holder removed, and another's name taken | 83,729 | 19 s | all held |
| `fletch recover`, after two regions died | 11,718 |  | all held |
| `fletch recover` under `pull`, interrupted, while the surviving voters crash | 6,670 |  | all held |

The verdicts: [adaptive](../../audit/results/one-machine-fb99f0f-adaptive.txt), [pull](../../audit/results/one-machine-fb99f0f-pull.txt) and
[the others](../../audit/results/one-machine-fb99f0f-variants.txt).

## Promises
All of these held at fb99f0f. The counts are those of the first two rows above, unless another is named.

| Promise | What was tried | Checked |
|---|---|---|
| **P1** A success is on disks in two regions, and survives any one | all proxies killed, a region erased; a last reading of everything | 684,936 operations |
| **P2** All operations, rejections and "not found" fit one order that agrees with real time | transfers, seats, lists, write skew, conditions, reads of 1 to 16 keys | the same; 122,174 writes over objects of different regions |
| **P3** One current state; nothing lost or applied twice | each version has one writer, and the value that a model gives | every operation |
| The same ID gets the first outcome, at any proxy | duplicates at once, retries, repeats up to 30 s later | 105,344 repeated answers |
| A receipt is kept for five minutes; an expired ID never runs twice | IDs dated 280 s to 1,000 hours ago. None under 298 s old may get 410, unless clocks were set | 2,695 answers of 410 |
| **P4** Never stale | clients keep asking proxies that are cut off, paused or restored | every read |
| A refusal had no effect and never will | refused writes are not sent again | 17,517 writes |
| Overload is refused with 429 and `Retry-After` | rushes, in both placements | 65,942 answers |
| An unknown write ran whole or not at all | given up, and looked up at the end | 1,324 had run, 6,457 had not |
| `Fletch-Timeout` bounds the wait | 3 s, and 1 to 300 ms; 0.75 s of grace | every attempt. 1,604 late ones are excused: their proxy was stopped, or most were silent at once |
| **P5** Faults cost time only; gathering neither deadlocks nor starves | every write that insists is answered; no proxy panics; the cluster becomes whole | every fault |
| An old or empty disk catches up before it answers | one old disk and two, also after all proxies were killed | objects and procedures |
| A disk that is found corrupt stops its proxy, which says so | a bit flipped, a block zeroed, an end cut off or a file lost | 10 proxies stopped; 11 carried on, and answered rightly ([finding 1](#findings)) |
| Wall clocks never decide a right answer | jumps of seconds, minutes and a year | every operation |
| After a deploy, reachable proxies run the new code | a deploy every 2 s, throughout the faults | 342 deploys |
| A leave or a rolling upgrade fails no client that retries; SIGTERM takes under 15 s; a drain leaves three regions | also with kills in the middle | their rows above |
| A recovery reports every key that lost a write; no call runs twice; versions jump; the dead can return | a majority is cut off and then killed, under load | 427 revived keys, which lost 89 acknowledged writes |
| Versions add 1, and never repeat after a deletion | creations and deletions, blind and conditional | 134,569 operations |
| A rejection has a reason and no effect | procedures reject after they have written | 43,809 rejections |
| No seat is sold twice; money adds up; 64-bit integers stay exact | two hot sales; counting on from 2⁶² | 70,874 seats, 18,831 banks |
| A listing has all that stayed and nothing that never was | pages of 100, over keys that come and go | 906 listings |
| Each status has its outcome | | every attempt |
| Limits and bad input; reused, future and made-up IDs; failing procedures; `ETag`; `/v1/where`; tokens' scopes, expiry and revocation; a read moves nothing | one request each, before the load | each run but the recoveries |

The checker can fail. Its tests doctor a record in 49 ways and a recovery in 10, and each is caught. When every proxy's log was cut short, which is
far beyond [the bound on old disks](../../docs/guarantees.md#old-disks), it [found](../../audit/results/one-machine-90dba13-all-logs-short.txt) lost writes, forks and stale reads.

Promised, and **not tried** at the final commit:
- Only at 5a01a24: power cuts, full disks, one-way partitions, that a region which is cut off refuses within 2 s, and that no token is stored or logged.
- Only by hand, at 90dba13: that a cluster started in two regions refuses everything.
- Never: any figure of speed, or more than 32 proxies; damage to a running proxy's disk; a suspended machine, or clocks at other rates.
- Never, of a recovery: `absent` and `lost` keys, names created just before it, and that it reports no more keys than it must.
- Never: the trust between proxies, that certificates renew, the client libraries, the console, the metrics, the alerts and the lab.

## Findings
No run within the bounds, at any commit, has shown a lost, repeated, stale or misordered operation.

1. **Not all damage was noticed,** until [bug 5](../bugs/bug-05-lost-end-of-log.md) and [bug 7](../bugs/bug-07-damaged-manifest.md) were mended. A proxy whose newest log was cut short or deleted started without complaint, and counted as
   [an old disk](../../docs/guarantees.md#old-disks). So did several with a flipped bit in a file; from outside one cannot tell whether that bit was in use.
2. **A rush under `--placement pull` leaves a backlog,** although it too now says 429. At 90dba13, with `-rate 800`, a rush of 32 s and further faults after it, one write took 77 s.
3. **A cluster that falls from three regions to two serves on,** even once the lost proxies are removed. The documents said that it refuses, and were corrected.
4. **If every proxy crashes and one region's disks are lost, some shelves never get a holder again,** although three intact
   disks have them. That is [a stated bound](../../docs/guarantees.md#when-fletch-waits), but narrower than P1's words suggest. It was seen at
   an earlier commit, with `audit dev -faults kill-all-erase`, and was not played again.

What earlier audits found, such as a long round that made a proxy miss `Fletch-Timeout`, is fixed and in [bugs.md](../bugs/early-bugs.md).

## On separate machines
At 5a01a24, 15 virtual machines made 5 regions of 3, with TLS, io_uring and round trips of 20 to 205 ms. Beside most of the faults above they had
power cuts of a region and of all machines, full and slow disks, one-way partitions, lost and reordered packets, and a region destroyed for good
([the faults, by the second](../../audit/results/machines-5a01a24-faults.txt)). This page as of 8dbff00 has the full account.

| Run | Placement | `-rate` | Operations checked | Longest write | Result |
|---|---|---|---|---|---|
| 1 | adaptive | 1,200 | 581,048 | 17 s | all held |
| 1 | pull | 250 | 132,258 | 62 s | all held |
| 2 | adaptive | 1,200 | | | **no verdict**: [the audit ran out of files](#where-the-audit-itself-was-wrong) and lost its record |
| 2 | pull | 250 | 139,851 | 46 s | all held |
| 2 again | adaptive | 1,200 | 613,707 | 31 s | all held |

## Earlier audits on one machine
| Commit | Runs | Operations checked | Result |
|---|---|---|---|
| e38556a, 132d846 | 4 | 687,636 | three missed `Fletch-Timeout`, which was fixed; all else held |
| 62f92ae, 413de01 | 4 | 1,057,980 | all held |
| 90dba13 to 8dbff00 | [34 explorations](../../audit/results/one-machine-explorations.txt), also with 3 proxies in all, and with `--replace-after 2s` | 3,346,282 | all held, but for one run that failed by the audit's mistake (below) |
| 413de01 and 4e04343, upgraded to 90dba13 | 2 | | **no verdict**: stopped, as the wire's format had changed and the proxies rightly refused each other |
| ec5360e | [the 11 of the final audit](../../audit/results/one-machine-ec5360e.txt) | 2,066,353 | all held |

## Where the audit itself was wrong
| The mistake | The correction |
|---|---|
| Its dials outlived their requests. With three machines destroyed they used up its open files, and it could not save its record | a dial ends when its request would. No check changed |
| It excused every deploy that was made during a fault, and on separate machines that was nearly all | it excuses only proxies that were cut off or failed a health check |
| It expected 410 for an old ID that had never been used. Fletch may run that, if it can tell that it is new | old IDs in the load, repeated, must run at most once |
| A 410 passed if another attempt was answered, so a lost receipt could hide | any 410 for a young ID is a violation |
| It took a marker that could not be read for an absent one | that is a violation |
| It asked the proxies one after another whether they had settled, which took longer than the time between two deploys | it asks all at once |
| Any failed health check excused a late answer, however short it was, and even if the proxy had stalled by itself | only the length of the silence is excused, and only if the proxy was stopped or most were silent |
| It expected `remove` to take a proxy that is up, and failed a run when Fletch refused | the proxy is cut off first |
| A panic passed where an exit was expected, and a revived key could lose anything | all logs are searched; what was acknowledged 3 s before the harm must survive |
