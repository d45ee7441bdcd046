# Admitting a crowd

## The problem
A sale's home proxy should take 50,000 shoppers. It admitted 630 a second, and of 16,000 that came at once, under 6,000 were in after 77 s. There were two causes.

- A shopper's handshake, token and first read take 0.8 ms. They shared [half a processor](floods.md) with all other work, however many the machine had.
- Every connection began its handshake at once, and each of its steps waited at the throttle behind the whole crowd. The 10 s ran out between two steps, and the client came back. So the work was done and thrown away.

## Keeping handshakes from being wasted
- **Pause accepting** while over 256 wait at the throttle. A prototype got all 16,000 in, in 37 s. But the kernel's queue has no turns, holds 4,096, and lets one address keep everybody out.
- **Let a begun handshake's later steps go first.** Thousands would still be half made, each with TLS's memory, and their deadlines would run.
- **A lobby** (chosen, `admit/lobby.go`). Connections are accepted at once, and wait with their hellos unread. Only 32 at a time go on to the door and the throttle, and the deadline starts there.

The lobby also replaces the rules by which strangers evicted each other ([bug 24](bug-24-strangers-fill-memory.md), [191](bug-191-strangers-shut-out-newcomers.md)). Those closed a suspect's handshake for a newcomer.
Now suspects leave a quarter of the places free, and nobody is closed in her first 2 s.

## More cores
- **A larger share for the one throttle** fails on paper. The proxy runs on one processor, and a share of two would never make anything rest there. Large bodies are only estimated, some at a third of their cost, and would take six cores.
- **Refunding a handshake once its token has shown** would keep floods at half a core. But the rate could then only grow by half a core for each round trip to the clients.
- **Three throttles** (chosen, `admit/shares.go`): new connections, watchers, and the rest. Each gives out half a core until it has borrowed processors for more. Timed work needs one of as many seats.
  An open connection's new token or large body then never waits behind a crowd.
