# Trunks: many operations on one connection

**The problem.** HTTP/1.1 needs a connection for each request under way. In a surge every request that waits makes its client open another, and a full core makes about 200 handshakes a second.
The lab had the same limit: with 13,500 connections in use, it sent 1.6 times the capacity when asked for 5. And half of a refusal is [the kernel's read and write](the-client-path.md), which only sharing a packet lowers.

## The options
| | |
|---|---|
| pipelining | no balancer does it. A refusal or a read would wait behind a checkout, and writes may not run side by side. Not built |
| `net/http`'s HTTP/2 | [measured before](tabs.md): a call took 149 to 177 µs, against 78. It has a goroutine for each request, and its own ideas of admission |
| **`x/net`'s framer, under the crew** | chosen. The library parses frames and header blocks. Streams and windows are 400 lines of ours, without goroutines or sockets |

Each objection of [ten tabs](tabs.md) has one answer.

- *Browsers would leave the tuned path.* The proxy prefers HTTP/1.1, so only a client that offers nothing else gets HTTP/2.
- *Every limit would need a second form.* Each request under way has a circuit, which admission takes for a connection. So shares, eviction, revocation and the room for answers hold unchanged.
- *A second parser.* A request is written out as HTTP/1.1, and judged by the same code. That costs about 1 µs.
- *Watches and large bodies* get 421. They gain nothing from sharing, and would need all of flow control.

A stream that is reset keeps its place until it has been answered, so resets make no room for more work.
