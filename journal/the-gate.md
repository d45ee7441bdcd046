# The gate

**The problem.** A full cluster collapsed, and stayed so after the cause had ended ([bug 1012](bugs/bug-1012-overload-outlasts-its-cause.md), [1903](bugs/bug-1903-a-short-cut-collapses-full-proxies.md), [1904](bugs/bug-1904-a-slow-region-collapses-the-rest.md)).
The door bounded counts, and a crowd raised them, since refusals earned starts. In bug 1903 on the timed simulator, rounds grew from 22 to 707 ms, and replication fell from 56% of the time to 14%.
Long rounds set off resends, copies and elections, which made the crowd larger. Three rounds of further rules had not ended that.

**The decision.** Bound time, and let nothing adapt: [gate.go](../internal/shell/api/admit/gate.go) has the argument. The timed simulator runs the same `Gate`.

## The prototype
Surges of 6 s on the timed simulator, with five slow proxies. A cell has what was served, and the share of new operations that were prompt from 3 s after.

| Change | 2 times | 5 times | 10 times |
|---|---|---|---|
| the door | 11%, 0% | 9%, 0% | |
| the door, with refusals of 12 µs and not 55 | 34%, 0% | 16%, 0% | |
| the door, with clients that send no copies | 14%, 0% | | |
| a gate | 81%, 39% | 77%, 3% | 76%, 1% |
| a gate, 12 µs, and first attempts first | 86%, 100% | 77%, 6% | 76%, 1% |
| the same with 5 µs | 96%, 100% | 79%, 94% | 75%, 4% |
| the same with 12 µs, and two added cores that refuse | 101%, 100% | 101%, 100% | 102%, 100% |

On real proxies a thread that refuses lost 32 to 61% of the work on two or three cores, so clerks need four. Asking the refused back at 15% of the pace made shoppers give up, and a fixed pause of 1 s delayed recovery by 11 s.

## Choosing the slice and the share
`fletch-lab overload`, with TLS and JWTs, on three real proxies. Each cell is one run: what was served, and the p99 of admitted checkouts. The four runs of a row were made side by side on one machine.
The capacity was given and not searched for, and the host's speed changed between rows, so compare only within a row.

| | The door | 8 ms, 15% | 8 ms, 35% | 16 ms, 25% |
|---|---|---|---|---|
| 2 times, one core for all | 61%, 2.9 s | 92%, 1.1 s | 61%, 1.4 s | 84%, 1.4 s |
| 5 times, one core for all | 22%, 4.1 s | 66%, 1.0 s | 40%, 3.6 s | 71%, 1.9 s |
| 2 times, a core each | 124%, 1.3 s | 130%, 0.7 s | 108%, 0.7 s | 124%, 1.0 s |

In those, handshakes got a third of what reading did. The next runs also varied that, and a cell ends with the seconds until waits were normal.

| | The door | 8 ms, 15%, a third | 12 ms, 15%, equal | 12 ms, 25%, half |
|---|---|---|---|---|
| 2 times, one core for all, busy host | 26%, 2.8 s, never | 54%, 2.3 s, never | 69%, 2.0 s, never | 48%, 1.9 s, never |
| 2 times, a core each, busy host | 79%, 1.4 s, never | 91%, 0.9 s, never | 97%, 1.1 s, never | 90%, 1.2 s, never |
| a cut at 90% | 68%, 1.2 s, 14 | 71%, 0.8 s, 7 | 75%, 1.2 s, 4 | 69%, 1.4 s, 6 |
| a stutter at 90% | 76%, 1.4 s, 3 | 74%, 0.9 s, 0 | 75%, 1.1 s, 1 | 70%, 1.1 s, 1 |

A larger share only costs work, and a shorter slice gives shorter waits. So it is 10 ms and 15%, in equal parts.

## Beside 86c36ac3
Commit 8611c181, which has other changes too, side by side with 86c36ac3 on an idle machine. TLS and JWTs; a cell has a figure for each run. Only the first run at 2 times had its history checked, and it held.
The capacities were given, 5,000 for one core and 17,000 for three, and proved low, by a third on one core. The generator ran out of connections, so it sent only 1.6 times the capacity when asked for 2, 2.1 for 5, and 3.2 for 10.

| | | Served, % | Checkouts, % | Their p99, s | Normal after, s |
|---|---|---|---|---|---|
| 2 times, a core each | door | 107, 99, 118 | 151, 139, 157 | 1.1, 1.4, 1.1 | 13, 15, 13 |
| | gate | 120, 122, 126 | 129, 128, 137 | 0.8, 0.7, 0.8 | 8, 6, 6 |
| 5 times, one core for all | door | 34, 47, 32 | 30, 52, 27 | 3.2, 2.6, 3.4 | never |
| | gate | 97, 101, 96 | 107, 111, 103 | 1.0, 1.1, 1.2 | never |
| 10 times, one core for all | door; gate | 23; 116 | 22; 122 | 2.8; 2.0 | never |
| 2 times, one core for all | door; gate | 149; 167 | 166; 179 | 1.2; 0.8 | 2; 3 |
| the same, callers ignore their turns | door; gate | 105; 165 | 142; 168 | 1.6; 0.9 | 12; 3 |
| 2 times of 7,000, a service token | door; gate | 91; 133 | 147; 146 | 2.4; 1.2 | 8; 7 |
| a kill at 90% of 15,000 | door; gate | 70; 80 | 77; 81 | 1.2; 1.0 | 15; 7 |
| a slow region | door; gate | 89; 89 | 89; 89 | 0.6; 0.6 | 0; 0 |

"Never" is within 20 s: the generator was still sending what it had held back. Of the surges, one of the gate's at 2 times had an election, and one of the door's at 5.
Commit b825fafd ran on a slower host. At 2 times it served 96 and 97% beside the door's 91%, with 105 and 108% of the checkouts beside 118%. Waits were normal after 14 and 15 s, and never with the door.
At 5 times it served 61%, with a p99 of 3.7 s, and no run of the door beside it. So its change to the chores' share is not shown to be harmless there.
At 9,000 a second on three cores, both used 1.95 cores, and the p99 of checkouts was 0.21 s with the gate and 0.28 with the door.

**On four cores the gate serves fewer operations, and more checkouts.** One proxy was offered 40,000 a second by a simpler client, whose p99 includes handshakes.

| | Operations a second | Checkouts | p99, s | An operator's command, s |
|---|---|---|---|---|
| door | 21,059; 18,058; 18,847 | 2,107; 1,812; 1,870 | 2.2; 3.2; 3.0 | 0.3; 0.3; 0.4 |
| gate | 12,436; 13,397; 12,097 | 2,471; 2,724; 2,301 | 1.9; 1.6; 1.8 | 0.1; 0.1; 0.1 |

[The cause](#why-four-cores-serve-fewer) is mostly users' tokens, and the first two guesses were wrong. It is not the priorities: with all in one rank the gate served 13,072, and 1,514 checkouts. Nor is it the slice: with 20 and 30 ms it served 13,447 and 12,616.
In earlier runs at 50,000, it served 15,571 without clerks, 14,955 with one and 13,885 with two, and the door 19,361. Without clerks an operator's command timed out.

**`busy-day` with 40 proxies and their generator on 16 cores collapses with either:** 36 to 104 answers a second after the rush, and 28 to 65 elections in a phase. The gate's run ended with one violation, whose text was not kept, though no history was checked. Two later runs, of 29ccf327 and with checked histories, collapsed likewise and had none.
In a smaller run on a crowded machine, the generator took half of the cores, and each proxy about 0.17 of one. Its rounds filled over half of the time, and it made three times as many resends as it answered requests. So the time goes behind the gate. That is not traced further.

## Why four cores serve fewer
**The door chose the cheap requests, and the gate does not.** The door kept all unverified tokens in one line, with a small quota of its own. So it served shoppers whom it knew, and refused the others, even their checkouts.
The gate ranks a request by its priority alone, and so checks a signature for far more of those that it serves.
The benchmark made that last. It had 80,000 tokens, and `--memory 1500MiB` has room for 42,682. In surges of 20 s the gate checked about 0.55 signatures for each operation, and the door 0.28.

One proxy of four cores was offered 40,000 a second over TLS, on up to 11,500 connections. A cell has a figure for each run, and the door and the gate ran side by side. No history was checked.

| Tokens, memory, surge | Operations: door | gate | Checkouts: door | gate |
|---|---|---|---|---|
| 80,000, 1,500 MiB, 8 s | 16,473; 22,655; 20,622 | 11,788; 13,629; 13,441 | 1,669; 2,229; 2,050 | 2,131; 2,400; 2,300 |
| the same, 20 s | 9,903†; 21,422; 23,745 | 6,169†; 13,190; 13,629 | 986†; 2,162; 2,398 | 1,171†; 2,428; 2,346 |
| 80,000, 12 GiB, 20 s | 17,971; 23,542; 23,240 | 14,181; 19,572; 18,140 | 1,958; 2,483; 2,458 | 2,160; 2,608; 2,518 |
| the same, 24 s | 14,988†; 22,320 | 13,330†; 19,517 | 1,589†; 2,481 | 2,005†; 2,614 |
| the same, with the data in `/dev/shm` | 21,132; 23,636 | 21,263; 23,003 | 2,314; 2,448 | 2,887; 2,896 |
| 4,000, all known, on open connections | 29,607; 28,034; 27,367 | 23,785; 25,119; 25,644 | 2,487; 2,740; 2,826 | 2,704; 2,836; 2,892 |
| 800,000, nearly all new | 9,323; 8,710; 8,669 | 10,702; 10,197; 10,386 | 931; 877; 859 | 2,428; 2,208; 2,290 |
| one service token, on 12,000 connections | 19,583 | 19,143 | 2,204 | 2,468 |

† All three runs on the machine stalled for seconds. Many other long runs lost one second, with either program. In each stall that was looked at, the generator itself was late.

So the loss of a third needs a crowd that the cache cannot hold, but of which it holds a good part. With 12 GiB, the default on a machine of 16, it holds about 116,000 such tokens.
The gate then served 78 to 101% of the door's operations, and lost most while the tokens were new. When nearly all are new, it serves a sixth more, and 2.6 times the checkouts.

**With all tokens known it still serves 6 to 20% fewer.** That is traced only in part. A request that waits is parsed twice, and its claim takes 2% of the time.
Clerks take about half a core, mostly to refuse. This client sends again on each connection that is freed, so faster refusals bring more of them.

**What it is not.** Both programs use 3.6 to 3.7 of the four cores in the first row, so nothing idles behind a lock. The core's thread is busy for half to two thirds of the time.
Both check signatures on the crew's threads. The collector takes 1 to 2%. Requests waited for a poll for at most 9% of each second that was sampled with JWTs.

These were tried, and none is in the product. All had 80,000 tokens and 1,500 MiB. Compare the first with the table's first row, and the others with its second. Only the first two ran beside those.

| Trial | Operations | Checkouts |
|---|---|---|
| unverified tokens go in the lines of retries | 14,754; 18,060; 16,480 | 2,283; 2,753; 2,430 |
| **a cache of four times the size** | 8,520†; 19,084; 20,877 | 1,448†; 2,682; 2,798 |
| unverified tokens as retries, unless of high priority | 15,774; 18,326; 17,155 | 2,246; 2,638; 2,421 |
| one clerk | 14,483; 13,811; 15,080 | 1,880; 1,813; 1,939 |
| the last two together | 16,064; 15,959; 17,872 | 2,008; 1,945; 2,154 |

**The fix to make is the larger cache:** `min(b/16, 256<<20)` in `Budget.Tokens`, which is now `min(b/64, 64<<20)`. It gained 38 to 53%, and sold more. The shares of the memory must first be shown to still fit, at 512 MiB above all.
It changes nothing for a crowd that fits already, and the door would gain a little from it too.

Putting known tokens first is the second choice. `claimOf` marks a claim whose token is not known, and `lineOf` gives that the line of retries, unless its priority is high.
It gained nothing with 12 GiB. Applied to all priorities, it gave a fifth fewer shoppers their first answer. One clerk costs a fifth of the checkouts.

**A trap.** The first profiles showed up to 900 handshakes a second on connections that were all open. The client kept 12,000, which is the proxy's limit at 1,500 MiB.
The profiler's own connection evicted one, whose client dialled again and evicted the next. With 11,500 there were none. The operator's command may have done the same to the earlier runs on four cores.

## What a refusal costs
The guess was 12 µs, from a floor of 5 for a bare loop whose clients never sleep. With TLS and 5,000 to 12,000 connections, profiles show **29 to 36 µs**, beside about 210 for an operation with a new JWT.

| Of 29 µs | |
|---|---|
| the kernel's write, which on loopback also delivers the packet and wakes the client | 10.4 |
| its read, and one option | 4.4 |
| TLS and the socket's layers, nearly all of it misses of the cache | 7 |
| parsing the head | 2.2 |
| the claim and the gate | 2.6 |
| making the answer, and the metrics | 2.4 |

Go's poller and the connection's goroutine take 4.5 more, outside the gate's bound. So ready-made bytes could save 2 µs, and a second, cruder parser 2 more. Neither was built.
One parser cannot disagree with itself, and one `allowForCopies` decides `refused` or `unknown` for every refusal.

## What failed
- **Refusing in runs of 3 ms,** to keep the caches warm: 6,888 refusals a second, against 6,752.
- **Refusing whoever has been unread for 10 s, whatever the share,** as the door did. A surge's backlog comes due all at once, and in the model that stopped all work for 7 s. Those now get half of a slice.
- **Reading in one order for all.** A service with a large crowd left a modest one unread. Connections now take turns by their last proven caller.
- **Turns for each line, at that line's pace.** Normal priority is slow in a rush, so its turns soon lay beyond a client's patience: 756 to 27,709 operations were never answered at 2 times. The door's turns were kept.
- **Half of the time for high priority.** On the timed simulator the p99 of checkouts was 1.3 to 1.8 s, and 0.7 to 0.8 s with two thirds. More checkouts leave room for fewer operations in all.
- **Hurrying the core only once the poll's alarm had rung.** It could by then be asleep for its gap, with requests waiting. That was read in the code, after a full proxy had been seen to idle.
- **Letting the chores save up only one slice.** With rounds of over 70 ms they then got less than their share. That showed once the simulator charged a refusal its measured 29 µs: checkouts were left unread and refused, with a p99 of 1.97 s.
  Saving up for a longer round gave 1.25 s, and so did starting a buyer who is found late. Both together gave 0.77 s. The tables above are from before that change.
- **Handshakes within the share on four cores.** An operator's command took 8 to 9 s, and 0.3 s with the door. Clerks now let them through.

## Next steps
[The client path](the-client-path.md) and [trunks](trunks.md) have what became of the first three: several requests on one connection, a way in for operators, and a larger cache of tokens.

- **An epoll set for clients,** which would save about 3 µs, and bring the rest of noticing within the bound.
- **The throttles and the lobby stay.** They bound strangers on a proxy that is idle, and the memory of handshakes, which the gate does not. Unusual requests are parsed within their share, and only then pass the gate.
   Bugs [1301](bugs/bug-1301-copied-hellos-shut-newcomers-out.md) and [1302](bugs/bug-1302-a-first-request-overruns-its-timeout.md) are bounds of any proxy that cannot read all, and stay open.
