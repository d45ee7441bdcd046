# Serving requests without a goroutine for each

**The problem.** At capacity, clients' requests took 46% of a proxy, or 83 µs each, where one TLS exchange takes 7. No function was large. The samples sat on the first load from each
header, buffer and stack frame. A request waits 20 to 200 ms for the core, and by then all that it holds has left the processor's caches.

## The options
| | |
|---|---|
| no timers for each request | kept. A socket's deadline moves only when it has passed, and all who wait for the core share one timer. Moving timers had been about 3% of a profile |
| serving clients in the core's rounds | an earlier prototype gained 25%, but had no admission, no tokens and a parser of its own. It lengthens the serial thread, and nothing in it may block. Not built again |
| an `epoll` of our own | each socket would be in Go's as well. A goroutine with a tiny stack should cost about as much, and gets closing and deadlines free. Not built |
| **a crew** | chosen. A few goroutines read and start requests back to back, and answer them later. If one blocks in admission, another takes over, so admission is unchanged |

fasthttp still parses every request. Whatever is not plainly one whole operation goes back to its server, with the bytes that were read. A test sends 28 requests by both ways, and compares the answers' bytes.

## What it gained
Three proxies on a core each, at 9,000 operations a second, on a busy machine. One profile each, in µs an operation.

| | Before | After |
|---|---|---|
| HTTP and the API | 34.0 | 30.0 |
| TLS | 9.0 | 7.8 |
| the kernel, for clients | 16.3 | 15.7 |
| the core, which did not change | 31.0 | 31.9 |

That is 4% of the whole, and the totals of those two runs do not show it. **We had expected 15 to 20%.** We took the misses for the request's data. Most were probably its code, which is as cold when requests come one at a time:
[reading them in batches](pacing-by-load.md) gained more. A request that waits at the door still holds a goroutine and its buffers, so the crew does nothing for a proxy that is overloaded. [That was mended later](the-cliff.md).
