# Admitting a crowd

## The problem
A sale's home proxy should take 50,000 shoppers. It admitted 630 a second, and of 16,000 that came at once, under 6,000 were in after 77 s. There were two causes.

- A shopper's handshake, token and first read take 0.8 ms. They shared [half a processor](floods.md) with all other work, however many the machine had.
- Every connection began its handshake at once, and each of its steps waited at the throttle behind the whole crowd. The 10 s ran out between two steps, and the client came back. So the work was done and thrown away.

## Keeping handshakes from being wasted
- **Pause accepting** while over 256 wait at the throttle. A prototype got all 16,000 in, in 37 s. But the kernel's queue has no turns, holds 4,096, and lets one address keep everybody out.
- **Let a begun handshake's later steps go first.** Thousands would still be half made, each with TLS's memory, and their deadlines would run.
- **A lobby** (chosen, `admit/lobby.go`). Connections are accepted at once, and wait with their hellos unread. Only 32 at a time go on to the door and the throttle, and the deadline starts there.

The lobby also replaces the rules by which strangers evicted each other ([bug 24](bugs/bug-24-strangers-fill-memory.md), [191](bugs/bug-191-strangers-shut-out-newcomers.md)). Those closed a suspect's handshake for a newcomer.
Now suspects leave a quarter of the places free, and nobody is closed in her first 2 s.

## More cores
- **A larger share for the one throttle** fails on paper. The proxy runs on one processor, and a share of two would never make anything rest there. Large bodies are only estimated, some at a third of their cost, and would take six cores.
- **Refunding a handshake once its token has shown** would keep floods at half a core. But the rate could then only grow by half a core for each round trip to the clients.
- **Three throttles** (chosen, `admit/shares.go`): new connections, watchers, and the rest. Each gives out half a core until it has borrowed processors for more. Timed work needs one of as many seats.
  An open connection's new token or large body then never waits behind a crowd.

## Measured
`fletch-lab crowd` at edc72bb2, on a quiet machine: 16,000 at once, a proxy on four cores, and buyers with 1,000 writes a second. No shopper needed a second try in any run. Each row is one run, unless it has a range, which is of three.

| | All in after, s | Checkouts' p50, ms | p99 before → meanwhile |
|---|---|---|---|
| the lobby and the shares | 7.3 | 58 | 21 → 108 |
| and timed work left out of the proxy's load | 7.2 to 8.1 | 46 to 56 | 21 to 37 → 89 to 104 |
| all load ignored meanwhile, as an experiment | 7.4 | 8 | 9 → 36 |
| as the second, with a dead neighbour's shoppers | 6.6 to 7.6 | 59 to 66 | 10 to 36 → 357 to 434 |

An idle connection took 20 to 22 KiB. The proxy used 2.7 to 3 cores, so about 1 ms for each shopper. Three fifths of that are the handshake and the token's signature, in Go's own library.

**The checkouts were slowed by our own pacing.** We first suspected the collector, and then the gap between rounds alone. But the proxy took the whole process's time for its load, and so spaced out both its rounds and its packets, though their core was mostly idle.
Leaving out the timed work was not enough, since garbage and waking threads add to it. So it now counts one and a half times. That has not been measured on a quiet machine; the third row is the best that it can give.

**A neighbour's death costs more than its crowd.** With shoppers coming over one at a time, on a busy machine, checkouts' p99 was still 295 ms.

## What failed
- Closing a connection that the door refused, as before. Its client only comes back, so it now waits.
- Serving the newest first after 1.5 s in place of 5, since a watch gives up after 3. With 4,000 watchers and one core, p99 was 11.1 s against 10.9.
- Letting a crowd's garbage earn the heap four times the room, as a rush of operations does. An idle connection then measured 44 KiB.
- A B-tree for the ledger of connections took 2.6 µs for each request of a balancer. Lists by amount take 1.2.

## The price, and what is left
A flood of new connections can take two cores of four, where it took half of one. On two cores a crowd gets in no faster than before.
The package has one kind of caller, but it has grown. The peer port, uploads, answers and the watches' quotas still keep their own books.

Two attacks have become worse, and the cause is not known. On four cores that six proxies shared with the attacker, `many-names` and `crowd-strangers` missed their limits for p99 in two runs of two. The first release met them there, in one.
With `many-names` the neighbour's p99 was 211 and 266 ms, against 94. No operation failed, and there was no election.
[work-aside.md](work-aside.md) has the causes, and replaces the factor of one and a half.
