# One stranded shelf was everybody's wait

**The problem.** With 40 of 400 proxies dead, regional reads had a p99 of 26 s, and the generators held back 1.6 million operations.
A generator has 13,500 slots, one for each open attempt. An operation on a stranded shelf keeps up to four for 30 s, so some 110 of
them a second, under 1% of a generator's load, fill them all. Everyone else then queued behind them, as real shoppers would not.

| How the stuck delayed others | Now |
|---|---|
| their first attempts filled the slots | an attempt without a slot closes the oldest superseded one |
| so did their retries | after 2 s those share a third of the slots, once slots are short |
| they took a proxy's idle connections, and its two turns to dial | overdue retries have their own line, and leave eight idle ones |
| retries after quick refusals could take the generator's cores | they yield to first attempts, as those after a 429 did |
| avoiding a proxy because one shelf is silent | unchanged: a proxy that answers anyone is not avoided |

**Not chosen.** Slots for each shelf: the lab does not know where objects are, and must not. Closing every superseded attempt: late
answers would go unchecked even with connections to spare, and each costs a handshake.

**How it was measured.** One build of Fletch at 10 × 4 with TLS, sudden-tenth's mix without its sale, `--scale 0.02`, and `ulimit -n 4000`
(2,700 slots). 30% of the proxies were dead for 30 s, which hung about a quarter of all operations. The figures are of that phase, one run each,
on six cores of a machine with a load average of 20 to 105. They show the mechanism and no more. Times are in ms.

| Rate | Generator | Late p50 / p99 | Regional reads' p50 | Over 1 s | Held back | Unanswered |
|---|---|---|---|---|---|---|
| 1,500 | as it was | 10,136 / 17,551 | 12,197 | 93% | 42,254 | 1,054 |
| 1,500 | the same, on a starved machine | 10,689 / 14,479 | 11,758 | 93% | 41,330 | 1,475 |
| 1,500 | new slots only, on a starved machine | 1,233 / 3,213 | 2,837 | 81% | 42,666 | 2,488 |
| 1,500 | **and a line for overdue retries** | 0.4 / 21 | 11 | 26% | 11,657 | 1,850 |
| 3,000 | as it was | 14,856 / 21,236 | 15,815 | 95% | 85,701 | 3,056 |
| 3,000 | new slots only, closing after 2 s | 1,322 / 2,271 | 1,711 | 77% | 85,429 | 3,494 |
| 3,000 | the same with 13,500 slots | 5 / 115 | 29 | 27% | 27,713 | 1,250 |
| 3,000 | new slots only, closing after 1 s | 1,320 / 2,183 | 2,052 | 93% | 86,495 | 6,274 |

**Wrong guess.** We took slots for the whole problem, and against a fake they were. With real handshakes, healthy operations still took
a second after they had their slots. Each stuck attempt swallows a connection, so we suspected the line for new ones. The run with a
separate line agrees, but the machine was also less busy then.

**What it costs.** More operations went unanswered, probably because those that hang now wait for their turn to retry. So while `held_back` is not 0, the waits
of stuck operations are upper bounds. A closed attempt's answer is never seen. Its outcome is unknown, and is resolved and checked like any other.
An operation that gave up while it waited for a slot, or that stood in line for a connection, used not to count as held back, and now does.

The final form has not been run at 3,000 a second, nor at 400 proxies.
