# Surges that are really sent

**The problem.** [The last runs](the-client-path.md#surges) asked for 2 and 5 times the capacity and sent 1.3 and 1.7. On trunks, admitted checkouts took 3 to 5 s, and waits were not normal 20 s after.
On a rented fleet, four starved proxies refused half of their requests while their neighbours idled.

## The generator
**The long waits on trunks were the lab's.** It had opened 53 trunks to a proxy. A request that found them full waited for the next dial, one at a time, and that wait was booked as the proxy's.
It now opens enough for five seconds of the surge. With nothing else changed, it sent 5.0 times the capacity, and waits were normal after 1 s.

Connections of HTTP/1.1 cannot be had so. Eight seconds at 5 times leave over 200,000 requests unread at one core, and a process has 20,000 files. The rest waits in the generator, as it would in a balancer.
One generator's core makes about 9,000 operations a second. So 32 cores can offer 200,000, which is 5 to 8 times the capacity of three proxies with a core each. For 10 times, those must share one.

## Where an admitted checkout waits
Each proxy timed its checkouts in three parts, as median and p99 in ms. They had a core each, on a quiet machine, with TLS, JWTs and trunks. A row is two seconds of one proxy in one run, whose history was not checked.

| Offered to three | Chores, slice | Served | Refused | Unread | In line | Behind the gate | All | Polls a second |
|---|---|---|---|---|---|---|---|---|
| 40,000 | 15%, 10 ms | 15,400 | 1,100 | 7; 588 | 4; 118 | 157; 444 | 184; 800 | 26 |
| 40,000 | 15%, 5 ms | 11,500 | 2,300 | 5; 203 | 21; 153 | 97; 306 | 143; 352 | 42 |
| 125,000 | 15%, 10 ms | 4,300 | 18,300 | 22; 651 | 77; 370 | 185; 987 | 356; 1,297 | 20 |
| the same, 4 s later | | 8,800 | 8,200 | 16; 205 | 20; 311 | 214; 614 | 309; 745 | 37 |
| 120,000 | 35%, 10 ms | 4,700 | 26,200 | 10; 308 | 27; 357 | 332; 1,162 | 397; 1,309 | 13 |
| 108,000 | 25%, 5 ms | 7,300 | 27,200 | 8; 510 | 62; 368 | 178; 673 | 293; 982 | 21 |
| 201,000 | 35%, 10 ms | 1,000 | 67,600 | 8; 116 | 325; 689 | 29; 976 | 356; 1,311 | 8 |

The time behind the gate is about 4 polls, and 12 at p99. A larger share makes polls longer, and slices then shrink, so it costs more work than its own time. A slice of 5 ms took a third off that time.
It was not taken: on the gate's model it serves less wherever a round has a large fixed cost, and one run does not show what it costs on real proxies.

## What was changed
| Wrong input | Now | By itself |
|---|---|---|
| A line was no longer full once it had run empty, as it does between a trunk's bursts | it is full until it has refused nobody for 0.4 s | the median wait in line fell from 84 to 323 ms to 31 to 47, with three proxies on one busy core |
| All of a trunk's reading was a chore | that of admitted requests is charged to the slice, as on a connection | not measured alone. In the first row above, it had used up the share |
| A timeout, and the wait for a window, began when a request was read | they begin when the gate hears of it | up to 0.85 s sooner |
| The framer listed a head's fields, and checked each byte | they are written out as they are decoded | `BenchmarkRefusalOnATrunk`: 9.8 to 8.2 µs on a busy machine, and 1,880 bytes of garbage to 899 |
| A 429 told a shopper to stay, whatever the neighbours did | those whom the gate refuses get 503 while a neighbour has room | on the timed simulator, with one of three proxies full: 32% of operations over 1 s, and then 11%. A surge at all proxies gave the very same counts |

**The overflow's first signal failed.** A proxy was to send clients on while its rounds made messages wait 30 ms, and its neighbour's under 15. But the gate keeps rounds short, and a proxy that was refusing read 16 to 17 ms.
So the gate now tells the core when it is crowded, and such a proxy says that it has no room.

## The roofline
If a refusal costs *r* operations, telling everybody at *k* times the capacity leaves (1 − *rk*) / (1 − *r*). A full core takes about 95 µs for an operation.

| | A refusal | *r* | 2 times | 5 times | 10 times |
|---|---|---|---|---|---|
| a connection | about 20 µs, of which the kernel has 15 | 0.21 | 73% | nothing | nothing |
| a trunk | 7.5 to 9 µs | 0.08 | 91% | 65% | 22% |

The goals are 90, 80 and 75%. So they can be met only by leaving a part of the crowd unread, which is what the gate does. On trunks that is nearly free, since new requests find other trunks, which are read first.
On connections it is not: an unread request keeps its connection, and its client dials another, which costs twenty refusals.

A trunk's refusal is 23% header decoding, in which the library makes a string of each name and value, 14% our parser, 14% the token's hash and its look-up, and 30% the answer. TLS and the kernel come on top.
No part is large, and 80% at 5 times needs 4.5 µs in all.

An ordinary operation's client path was 32% of a proxy's time, by `perf` on three proxies that shared a core at 4,000 a second. The kernel's write and read had 8 points of that, new tokens 6, and TLS 2.
The rest is spread over dozens of steps of under 2 points each. Nothing was found there that would repay a change.

## The runs
Three proxies met a surge of 8 s, with TLS, JWTs, and callers who send no copy while their proxy shows life. The machine had 32 cores and no other work, but its host was slow, and grew faster from run to run.
**No search for a capacity held its first step, but that for baskets.** So the others were given, and were too high: by about a half on one core for all. The true multiples are larger, and the true shares served too.
A cell has a figure for each run. The first three rows ran side by side. All these histories held.

| | Capacity | Sent | Served, % | Checkouts, % | Admitted, p99, s | Normal after, s |
|---|---|---|---|---|---|---|
| 2 times, HTTP/1.1, a core each: 86c36ac3 | 18,000 | 1.0; 1.3; 1.5 | 51; 56; 84 | 84; 90; 128 | 3.2; 2.3; 1.5 | over 20, thrice |
| the gate | 18,000 | 1.1; 1.4; 1.8 | 64; 78; 110 | 77; 95; 132 | 1.5; 1.0; 0.8 | over 20; over 20; 11 |
| with 30% for chores | 18,000 | 1.2; 1.5; 1.9 | 53; 71; 98 | 84; 105; 154 | 1.1; 1.2; 0.8 | over 20; over 20; 18 |
| 2 times, trunks, a core each | 24,000 | 2.0 | 116 | 184 | 0.7 | 1 |
| 5 times, trunks, one core for all | 7,000 | 5.0 | 29 | 101 | 1.4 | 18 |
| the same, a service token | 8,000 | 5.0 | 28 | 109 | 1.7 | 3 |
| the same, one block | 5,000 | 5.0 | 43 | 64 | 1.5 | over 20 |
| the same, baskets | 1,300 | 5.0 | 134 | 110 | 2.2 | 3 |
| 2 times, trunks, one core for all, callers who ignore their turns | 7,000 | 2.0 | 30 | 97 | 1.1 | over 20 |

Only the fourth row meets its goals, and it alone had an election, which is not traced. Two more runs, at 10 times and at 5 with callers who ignore their turns, were stopped after 100 s, while the lab still asked for unknown outcomes.
By HTTP/1.1 the generator gave up 24,000 to 46,000 connections in each run, and had to dial as many. At 5 times, waits were normal after 3 s, and long again from 12 to 18 s. That is when the buyers return who found no turn.

Three proxies of four cores served 70,100 a second with 2.8% of attempts refused, and 73,100 in another run, on a faster host. 86c36ac3 did not run beside them.

## What failed
**30% for chores,** until some had been unread for 3 s, sold more and served fewer in all three runs above, and recovered no sooner.

**Refusing the oldest first,** once they had been unread for 0.6 s, was to free connections before their clients gave them up. With three proxies on one busy core, at 3 times by HTTP/1.1, it served 30% of the capacity and 47% of the checkouts.
The newest first served 56 and 98%. Both lost 20,000 connections. That is one run each.

## Three bugs that stay
- **1012's test** gives a round a fixed cost of 10 ms, and a refusal a tenth of an operation. For its 70% at 3 times, rounds may take 6% of the time, so a cycle must last 160 ms. A checkout needs up to twelve, and so could not end within a second.
- **1301's** flood needs 1,000 places for the half second that an honest handshake takes, and has 512. Nothing tells the two apart.
- **1302's** test would pass without the throttle in front of the listener. But that is what bounds a flood of empty connections, and a real crowd would stay unread all the same.
