# Which HTTP server, and what an idle connection costs

## The problem
At 8,000 operations a second per core, a whole operation has 125 µs, replicas included, and HTTP is paid by every one.
And 30 million shoppers are 75,000 connections to a proxy, nearly all idle. The design assumed `net/http`.

## What was measured
A server process with `GOMAXPROCS=1` and TLS 1.3 answered 160,000 small POSTs from 32 connections, and its CPU time was
read from the kernel. Then 8,000 connections each made one request and fell silent, and its resident memory was compared
after forced collections. The handlers only read the body and wrote a fixed answer. Three runs each, on a shared
32-core machine, with a throwaway program.

| Server | µs of CPU a request | KiB an idle connection |
|---|---|---|
| `net/http` | 19.1, 18.8, 18.7 | 28.4, 28.4, 28.1 |
| `fasthttp` 1.80 | 14.0, 13.1, 11.3 | 31.3, 31.7, 31.8 |
| `fasthttp` with `ReduceMemoryUsage` | 11.8, 12.6, 12.1 | 18.0, 17.9, 17.9 |

The wrong guess was that `fasthttp` is smaller by itself. As it comes it is larger. Its `ReduceMemoryUsage` helps, but
its source shows that this keeps the read buffer when bodies are streamed, and we need streaming: otherwise a stranger's
megabytes are read before the token is looked at. It also keeps the goroutine whose stack did the TLS handshake.

So we tried a third way (`internal/api/conn.go`). After a second of silence the connection tells `fasthttp` that the
client has gone, which returns its buffers and ends its goroutine. A fresh goroutine waits for one byte beneath TLS, and
then hands the connection back. Busy connections pay nothing for this. The same program, later and with the machine
busier, so the CPU figures compare only with each other:

| Server | µs of CPU a request | KiB an idle connection |
|---|---|---|
| `net/http`, fixed answer | 26.7, 24.5, 23.6 | 28.8, 28.7, 28.8 |
| the whole API: token, parsing, metrics, answer | 18.2, 16.9, 19.2 | 12.1, 12.1, 12.2 |

Without sockets or TLS (`go test -bench Request ./internal/api`) a read took 2.6 µs with 2 allocations, and a call 5.9 µs
with 10.

## The choice
`fasthttp`, with connections that doze. The whole API costs less than an empty handler on `net/http`, and an idle
connection under half as much. The price is no HTTP/2, and an adaptor for the few `net/http` handlers (metrics,
profiles, console). Tests speak to it through `net/http`'s client and raw sockets, so its parser is not checked against
itself.

Bodies are walked with `jsontext`, which checks them strictly and does not reflect. Values stay as the client wrote
them, less white space, so 64-bit integers are exact by construction.

Not tried: our own `epoll` loop, which would also save the waiting goroutine, but would tie the proxy to one system.

## On a real proxy
`fletch-lab idle --connections 18000 --for 30s`, three times (`reports/idle/`): 500 checkouts a second through one proxy
of six, on a machine whose load average was 47 to 95 from other work.

| Run | p50 ms, without and with | p99 ms | RSS MiB | KiB a connection: live, resident |
|---|---|---|---|---|
| 1 | 22.4, 22.6 | 25.8, 29.7 | 100, 327 | 10.0, 12.9 |
| 2 | 22.7, 22.4 | 28.9, 28.0 | 98, 333 | 10.1, 13.4 |
| 3 | 22.2, 22.3 | 26.8, 97.0 | 100, 335 | 10.1, 13.3 |

We do not know whether the third p99 came from the machine or from collecting the larger heap.

**75,000 were not measured.** That machine's hard limit on open files was 20,000, and raising it was not permitted, which
then left a proxy 18,976 connections, and 18,500 now that it keeps more files for itself.
At 13 KiB each, 75,000 would add about 1 GiB, besides the kernel's sockets, and a proxy
passes 256 MiB at about 12,000. So a small proxy cannot keep a connection for every shopper: that takes more memory, or
a front end that ends TLS.

A heap profile with 10,000 open shows what is left: about 4 KiB of `crypto/tls`'s buffers, which never shrink, 2.4 KiB of
its ciphers and state, and under 4 KiB of stack. A connection that has sent a large request keeps a larger buffer.

## Who keeps a request's timeout
At first only the core did, which costs no timer and lets it say why it gave up. The audit showed that a core in a long round
keeps no time at all. Now the request's goroutine has a timer too, set 250 ms later so that the core normally answers first.

| `audit dev -rate 200 -faults rush -- --placement pull`, on four cores | Longest round, ms | Attempts over 0.75 s late |
|---|---|---|
| the core alone, two runs | 1,296 and 936 | 98 and 22 |
| with the timer, two runs | 1,267 and 975 | 0 and 0 |

On thirteen cores no round passed 718 ms, and one run of each found nothing. The timer is not free: with 4,000 callers on one
processor and a core that does nothing, a request took 3.5 to 4.0 µs and 570 bytes with it, and 2.1 to 2.3 µs and 318 bytes without.
