# The gate

**The problem.** A full cluster collapsed, and stayed so after the cause had ended ([bug 1012](bug-1012-overload-outlasts-its-cause.md), [1903](bug-1903-a-short-cut-collapses-full-proxies.md), [1904](bug-1904-a-slow-region-collapses-the-rest.md)).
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
- **Handshakes within the share on four cores.** An operator's command took 8 to 9 s, and 0.3 s with the door. Clerks now let them through.

## Next steps
1. **Several requests on one connection.** Only that lowers the kernel's half, and it ends the storm of handshakes: a client with a pool opens a connection for each request that waits, and those then time out in the lobby after 10 s.
2. **A port for operators.** A new connection from a crowd's own address waits behind that crowd.
3. **An epoll set for clients,** which would save about 3 µs, and bring the rest of noticing within the bound.
4. **The throttles and the lobby stay.** They bound strangers on a proxy that is idle, and the memory of handshakes, which the gate does not. Unusual requests are parsed within their share, and only then pass the gate.
   Bugs [1301](bug-1301-copied-hellos-shut-newcomers-out.md) and [1302](bug-1302-a-first-request-overruns-its-timeout.md) are bounds of any proxy that cannot read all, and stay open.
