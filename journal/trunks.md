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

## Under attack
`fletch-lab attack`, with 32 connections against one of three proxies on four shared cores, for 4 s. No run had an election or a failed operation.

| | The neighbour's p99, ms | Cores of all proxies |
|---|---|---|
| `trunk-pings` | 33, then 41 | 0.6, then 1.2 |
| `trunk-unauthorized` | 33, then 42 | 0.7, then 1.6 |
| `trunk-resets` | 34, then 55 | 0.7, then 2.0 |
| `trunk-reads` | 35, then 89 | 0.7, then 2.3 |

## What went wrong first
- The lab kept its limit of 13,500 attempts, which was meant for files. It then sent 3.2 times the capacity when asked for 5, and 4.6 without that limit.
- A step read 32 KiB of a trunk, and queued another for the rest. That one took old requests for new. A step now reads all that a client may have sent.
