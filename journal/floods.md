# Floods: sharing the API's processor, its room for bodies and its connections

## The problem
Pipelined `/healthz`, with no token, caused elections. The API [shares one processor](one-thread.md) with the core, and Go polls
the peers' sockets and the disk only when no goroutine has work, or every 10 ms. An operation waits for the core, which paces its
connection. A request that does not wait keeps its goroutine running for a whole time slice, and with N such connections every step
of a commit waits N slices. That holds for any such work: 401s, `/metrics`, handshakes, bodies that turn out malformed.

## The options
Only the last was built. The others fail on paper.
- **Yield after each request.** The flood's goroutines stay runnable, so the poller still does not run, and thousands of them are
  still ahead of the core in one queue.
- **A rate for each connection** is beaten by opening more. **One for each route** misses all that comes before routing: handshakes,
  headers that drip, bodies that are thrown away.
- **A processor of its own for the core** gives up what `one-thread.md` gained, and Go has no way to pin one.
- **Charge the socket** (chosen, `internal/api/throttle.go`). Every read, write, request and handshake has an estimated cost. An operation
  earns its connection 150 µs, which covers one request of up to 8 KiB, so ordinary traffic only subtracts from an integer. The rest waits for a
  throttle that lets 1 ms of work through and then rests as long. Callers take turns: a token, or else an address.

Costs are estimated and not timed, because a handler's elapsed time includes its waits for the core and the client. They err high. Without
the throttle, on one or two processors, a proxy answered 2 million health checks a second, 1,800 scrapes or 3,600 handshakes. A
handshake pays when its hello has arrived. If it paid on connecting, a client could pay slowly for thousands and send their hellos at once.

## Bodies and connections
Room for a large body was taken when its length was announced, so eight idle uploads held all 32 MiB. It is now taken as bytes arrive.
A token never holds more than it leaves free, as in the dynamic thresholds of a switch's buffers, so nobody needs a quota. Since many
shoppers share one token, a body that has taken over 500 ms gives way to a later one of the same token.

Our first version counted the waits for the throttle in those 500 ms. Sixteen uploads of 4 MiB then made each other slow and cut each
other off: none of 466 arrived. The neighbour was well, so only the column of what the attacker got showed it.

One token could also keep every connection awake, and a full proxy then turned all newcomers away. A token with over half now loses one first.
That did not stop a crowd of accounts, and [giving-way.md](giving-way.md) replaces it.

## Measured
`fletch-lab attack NAME --for 10s`, one run each. Fifteen proxies, the attacker and the neighbour shared six cores of a machine that had
other work. The neighbour's local p99 was 96 to 100 ms alone. "Before" is f17cc18.

| Attack | Before: elections, failed, local p99 ms | After |
|---|---|---|
| `healthz`, 32 connections | 1, 0, 921 | 0, 0, 96 |
| `healthz-crowd`, 4,000 | 2, 199, over 30,000 | 0, 0, 103 |
| `unauthorized` | 2, 0, 5,143 | 0, 0, 96 |
| `metrics` | 0, 0, 323 | 0, 0, 96 |
| `handshakes` | 0, 0, 403 | 0, 0, 97 |
| `stalled-uploads` | 0, 5, 112 | 0, 0, 98 |
| `reads`, 1,000 connections, which the core paces | 0, 0, 99 | 0, 0, 101 |
| `readyz`, `console`, `forbidden`, `status`, `connections`, `bad-uploads`, `drip` | not run | 0, 0, 96 to 102 |

The first runs with 1,000 and 4,000 connections had a p99 of 1 to 4 s even with the throttle. The attacker's own send buffers could grow
to 4 MiB each, on a kernel that it shared with the neighbour. With those held to 32 KiB, and no change to the proxy, the delay was gone.

`go test -bench Request ./internal/api`, three runs each, through the socket's wrapper: a read took 2.2 to 2.5 µs before and 2.5 to 2.9
after, and a call 3.9 to 4.6 and 3.7 to 4.4, with the same allocations. A whole operation costs over 100 µs.

## On rented machines
On a virtual machine of eight cores, `healthz-crowd` took the neighbour's local p99 from 102 to 357 ms ([reports](runs/reports/attacks/README.md)).
We first suspected the loop that accepts connections, which the throttle does not pace. But every slow operation began in the first half second,
and they were at all 15 proxies, in regions that the attack never touched. The machine was mostly idle.

What those operations had in common was the lab's process, in which 4,000 of the attacker's goroutines were starting. To test that, we timed an echo
between two sockets of the neighbour's process, with no proxy involved. Its longest wait was 129, 143 and 179 ms in three runs. With the attacker in a process
of its own it was 1 ms in each of three. So the attacker now has one, and the attacks and limits are as they were. Pacing the huge pages
([memory.md](memory.md#on-rented-machines)) was not enough without that: one run in five of 10 s still had a p99 of 214 ms.

| Attack | 1c7f7c2: local p99 ms, alone → attacked | remote | ead6d72: local | remote |
|---|---|---|---|---|
| `healthz-crowd` | 102 → 357 | 175 → 456 | 97 → 98 | 170 → 170 |
| `readyz` | 97 → 137 | 170 → 213 | 99 → 100 | 173 → 177 |

Each is one run of 20 s. In the second, no other flood added more than 7 ms to the local p99, or 11 to the remote one.

## The price, and what is left
- A proxy now takes about 600 TLS connections a second, and about 60 MB a second of large bodies, even when it is otherwise idle.
- Before its token, a connection is known only by its address. A flood of *new* connections from a client's own address, as behind a
  load balancer, or from very many addresses, delays that client's new connections. Those that it has are not touched.
- A body is charged by its length. One that is all names takes about three times as long to parse as it pays for, so `many-names` keeps a proxy
  on two processors. That added 6 ms to the neighbour's p99.
- Ordinary operations are not shared out by token. Over 4,096 at once at one proxy can get a neighbour a 429.
