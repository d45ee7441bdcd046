# Links: one system call a hop, and relays that cannot hide a fault

## The cost of a message
Most links carry a few hundred messages a second, so nearly every message finds its process asleep, and the cost is
wake-ups and system calls, not bytes. The usual shape, a writing goroutine for each connection, was ruled out unbuilt:
it adds a goroutine switch to every hop, and on one core the write waits until the core yields. Instead `Flush` writes
without blocking, and a goroutine exists only while the kernel's buffer is full.

Both ends in one process with `GOMAXPROCS=1`, 200-byte appends, on a shared 32-core Xeon virtual machine. "Paced" sends
one message every 0.5 ms and includes the timer's wake-up; three runs.

| Reads and writes | Paced, CPU µs a message | Back to back |
|---|---|---|
| as `net.Conn` does: tell the scheduler, read until `EAGAIN` | 74, 64, 70 | 5.9 |
| stop at a short read | 57, 64, 67 | 5.8 |
| and do not tell the scheduler (chosen) | 39, 44, 44 | 5.5 |

The guess was that the second read mattered most. It hardly shows. What costs is that an ordinary system call wakes the
runtime's monitor thread, which a back-to-back benchmark never sees.

`go test ./internal/link -run - -bench . -cpu 1` gave, for all proxies on the way together:

| | CPU µs a message | p50 µs | p99 µs |
|---|---|---|---|
| direct, alone | 5.7 | 5 | 10 |
| relayed, alone | 9.9 | 9 | 16 |
| direct, 32 in a batch | 0.85 | 22 | 106 |
| relayed, 32 in a batch | 1.2 | 30 | 127 |

An idle link holds 19 KB. A proxy with 26 idle links used 0.16 ms of CPU a second.

## Relays
A proxy of rank *k* in its region uses the proxy of rank *k* in each other region. The load is even, and between regions
of one size both ends want the same connection, which halves their number.

Noticing a paused relay within a second by heartbeats would take about 200 pings a second for 39 relays. Instead a ping
rides with relayed traffic, at most every 100 ms, and the relay is bypassed when the pong is 200 ms late. A new
connection costs three round trips, up to 750 ms, so meanwhile messages go through a neighbour, whose relay is another.
From Osaka to Frankfurt (65.5 ms one way) the first message arrived 67 ms after a relay was killed, and 399 to 431 ms
after it was paused or cut off.

A relay that answers, but for three seconds 50 ms slower than the best seen in its region, is replaced too.

Three things went wrong:
- A relay that is cut off from its own region still answers pings, and swallowed messages for ever. It now says that it
  has no way, and the origin dials the target.
- Starting 100 proxies on one core made every relay look slow, so each was replaced, which cost more handshakes: 73
  links a proxy where 23 were wanted, and 6.3 s to settle. Replacing merely slow relays at most twice a second gave 26
  links and 3.1 s.
- With six race-enabled test processes on two cores, healthy relays were abandoned and messages overtook each other in
  9 of 12 runs. The first guess was the 200 ms, so a proxy now blames a relay only after 100 ms in which its own
  goroutines ran promptly; 41 of 90 runs still failed. The rest came from judging a slow relay by a few pongs. With the
  three seconds, none of 90 failed.

## Emulated delay
Batches wait at the sender, where one timer serves all the replicas that a round writes to. For an emulated 10 ms, 500
messages each:

| Timer | Late by, p50 µs | p99 µs | CPU µs |
|---|---|---|---|
| Go's own | 233 | 436 | 150 |
| `timerfd` in Go's poller, set 40 µs early (chosen) | 40 | 277 | 68 |

A batch may now leave up to 80 µs early, to share a wake-up (`internal/link/emulate.go`).

Two differences from a real network remain: handshakes are not delayed, and a proxy that is killed or paused takes its
delayed messages with it.
