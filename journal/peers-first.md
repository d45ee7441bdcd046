# Peers first: when ordinary clients are too many

## The problem
In the timed simulator, a region collapsed when a neighbour's shoppers brought each of its proxies 10,000 requests a second
([failing-fast.md](failing-fast.md#what-is-left)). [floods.md](floods.md) had assumed that operations pace themselves, since each waits for the core.
That holds for each connection, and not for thousands of them.

Go's poller hands out ready files in the order in which they became ready, 128 at a time, and only when no goroutine has work. Behind 6,000 ready
clients, a heartbeat or the end of a sync waits for them all. A commit takes several such waits, so little is answered, and the clients try again. The bound of 4,096
waiting for the core made it worse: a refusal was at once, and the client was ready again.

Real processes did the same. `fletch-lab attack reads --size 6000` caused elections.

## The options
Only the last was built.
- **A second poller for the peers,** which the loop asks before each round. The disk's ring and three timers are as urgent, and each would need its own way to be read from outside.
- **Put operations under the throttle** of floods.md. That caps them at half a processor by estimated costs, also when there is time for more.
- **A processor for the peers.** Go cannot pin one, and many machines have no second.
- **A turnstile** (`api/turnstile.go`). An operation stops there once its headers and token are read, which takes it out of the poller's line quickly.
  An alarm that is due at once goes to the back of that line, so its ring proves that everything which was ready has had its turn. Each ring lets 64 more start.
  It needs no estimate of costs, and the transport and the log know nothing of it. At an ordinary load it costs a mutex, and one ring for 32 operations.

Tokens take turns, so a flood waits behind itself. All users count as one caller, or a few thousand of them would leave a service's token nothing.

An operation that has waited half a second gets 503. That saves its body's parsing, the core and the peers' work, but not the reading and the writing, so
refusals pass the turnstile too. We chose a fixed wait over one that shrinks under lasting overload, because a refusal costs a shopper at least a second, and a stutter should not cause one.

## Measured
`fletch-lab attack reads --size 6000 --for 10s` (now `reads-crowd`), before and after in turn, twice each, on a machine of 32 cores with a load average near 50:

| | Elections | The neighbour's failures | Its local p99 in ms (102 alone) | Reads that the flood got answered | Most MiB |
|---|---|---|---|---|---|
| before | 2, 2 | 75, 76 | 2,693, 3,641 | 54,000, 185,000 | 862, 836 |
| after | 0, 0 | 0, 0 | 104, 106 | 714,000, 596,000 | 385, 367 |

The timed simulator follows the same rules. With five proxies of two cores and 36,000 operations a second for 6 s, two thirds of them at one proxy, the worst second's
checkout p99 went from 2,956 to 781 ms, and 94,000 refusals became none.

## What is not shown
- An open loop of that size against real processes. One generator ran out of connections and fell over 10 s behind, before and after alike.
- Reading a request's headers comes before the turnstile. A proxy that cannot even do that for all its clients is still starved.
