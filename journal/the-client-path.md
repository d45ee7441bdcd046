# The client path

**The problem.** A refusal cost 29 to 36 µs, where a bare loop takes 5. And an operator's new connection waited behind a crowd's until it timed out.

## Where the time goes
The API ran alone on one core, with TLS and known JWTs, before a core that answers everything after 5 ms. Two thirds of the requests were reads, and the rest calls. The clients had other cores.
The machine was crowded, and the same program varied by a third. So these are ranges over all runs, and the shares are from one profile each.

| µs a request | 3,000 connections of HTTP/1.1 | 16 [trunks](trunks.md), 128 requests on each |
|---|---|---|
| **A refusal** | **24 to 34** | **9 to 16** |
| the kernel, which on loopback also delivers the answer and wakes its client | 50% | 9% |
| TLS | 11% | 3% |
| Go's poller, and the connection's goroutine | 10% | |
| frames and header blocks | | 33% |
| parsing the head, and the claim | 7% | 22% |
| making the answer, and the metrics | 8% | 23% |
| **A request that is served** | **35 to 51** | **24 to 30** |
| the kernel | 32% | 3% |
| from its token to the core | 20% | 27% |

**The roofline.** A separate connection needs a read and a write: 15 µs with that many sockets, whose state is never in the cache. TLS needs about 1 more. So a refusal is within twice its floor, and a served request is at 2.2 to 3 times.
The bare loop's 5 µs had clients that never sleep. A trunk's floor is about 2 µs, for the kernel, TLS and a hash of the token, and a refusal there costs five times that.
What stands in the way is the library's header decoder, which makes a string of each field and checks each byte, and then our parser, which reads them again. A decoder of our own would be a second parser to get wrong.

A new token of ES256 costs about as much again as its request. Nine tenths of the signature's check multiplies the issuer's key, so a table for that key should save most of it. Go's library has none, and we do not write our own cryptography.

## What was tried
| Change | By itself |
|---|---|
| trunks | three proxies with a core each served 28,900 operations a second, and 16,600 to 19,400 by HTTP/1.1. One run, on a quiet machine |
| one buffer for a request's text; headers looked up as spelled; no reflection for a refusal; a raw call to see a hang-up | each was 2 to 6% of a profile. Together they were lost in the noise: 37 to 51 µs, against 35 to 49 before |
| a cache of tokens that grows with the memory | [measured before](the-gate.md#why-four-cores-serve-fewer), at 94 MiB for a budget of 1,500. A sixteenth of the least budget does not fit, so it is a sixteenth of what is beyond 384 MiB: 70 MiB there |
| **up to four processors for a busy proxy** (13eded486) | **lost.** Three proxies of four cores served at most 52,100 a second, against 61,200 on two processors and 61,300 on three. On trunks it was 71,900 against 84,400. One run each |
| an `epoll` of our own | not built. It could save the poller's 10% at most |
| **no throttle and no lobby** | **lost.** With only the gate, 32 connections that pipeline `/healthz` caused an election, and a neighbour's p99 went from 44 to 1,601 ms. With them it went from 40 to 58. The gate has only operations, so both stay |

## Four cores
In those runs 86c36ac3 served 70,700 a second without a refusal. The gate refused from 56,600 on, with a quarter of the cores idle, and more processors did not help.
The guess was that the clients' processor waits for the core's round once its slice is used. So 4412f9ac3 ran a second slice beside the poll.
It was better in one run and worse in the other, and is taken back. The gap is not traced.

| Three proxies of four cores, on a quiet machine | The last step with at most 1% refused | The most that was served |
|---|---|---|
| 86c36ac3 | 70,700; 68,900 | 70,700; 71,000 |
| one slice | 63,300 | 64,700 |
| two slices | 63,000; 69,400 | 63,000; 69,400 |

## Surges
Three proxies had a core each, with TLS and JWTs, on a quiet machine. Each row is one run, and its history held. None had an election.
The capacities, 16,500 by HTTP/1.1 and 27,000 on trunks, are about what an earlier search served. The program had the second slice, which one core never uses.

| | | Sent | Served | Admitted checkouts, p99 | Normal after | Never answered |
|---|---|---|---|---|---|---|
| 2 times | 86c36ac3 | 1.5 times | 90% | 1.7 s | 18 s | 0 |
| | HTTP/1.1 | 1.3 | 95% | 1.2 s | 9 s | 1,459 |
| | trunks | 1.8 | 97% | 3.3 s | over 20 s | 66,378 |
| 5 times | 86c36ac3 | 1.7 | 103% | 1.3 s | over 20 s | 105,201 |
| | HTTP/1.1 | 1.7 | 118% | 1.4 s | over 20 s | 65,873 |
| | trunks | 3.3 | 103% | 5.4 s | over 20 s | 535,627 |

At 10 times on trunks, the generator fell behind, and the run was stopped before its check. So the work goes on, but waits and recovery miss their goals.
The share of 15% has time for about 15,000 refusals a second on a core, where 5 times needs 36,000 before any copy. Why admitted checkouts wait longer on trunks is not traced.

## An operator's new connection
One proxy on one core had 600 busy connections, and 10,000 more from the same address that dialled again whenever they failed. `fletch where` ran once a second.

| | Its times, s |
|---|---|
| before | timed out after 10, both times |
| with a pass in its hello, and accepting first among the chores | 1.2, 1.2, 1.1, 0.7, 1.4, 1.0 |

A port for operators would also get past the kernel's queue of connections, but it is an option that must be set, opened and known before the bad day. The pass needs nothing.
Beyond about 1,400 new connections a second to a full core, that queue stays full, and an operator waits in it. That figure is from the share, and was not measured.
