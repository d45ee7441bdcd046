# Ten tabs

**The problem.** A browser has six HTTP/1.1 connections to a host, for all its tabs. A stadium took four streams, so a second tab's hold timed out. With 512 keys in a stream, the sixth tab would do the same.

## HTTP/2
It ends that limit for any client, and saves each shopper a handshake. 968e12b3 (Measure HTTP/2 from a library against two connections of HTTP/1.1) has two bare servers with TLS.
Each of 4,000 shoppers watches and calls. These are the server's costs in two runs on a busy machine.

| | fasthttp, two connections, one writer | net/http's HTTP/2, one connection |
|---|---|---|
| a shopper arrives | 1,260 and 1,360 µs | 1,170 and 1,210 |
| a call | 78 and 81 µs | 149 and 177 |
| a write of 2 kB to a watcher | 16 µs | 36 and 37 |
| live memory for a shopper | 39 KiB | 47 to 50 |

We expected arriving to cost half, and it cost nine tenths. We did not profile why. A write goes from the stream's goroutine through the connection's, and waits for its window, so one writer cannot serve all.
13,000 watchers would take 1.6 cores in place of 0.7. The memory is kind to HTTP/2, since Fletch gives back an idle connection's buffers and this fasthttp does not.

A second server would cost more than that. Browsers always choose HTTP/2 if it is offered, so every shopper's checkouts would leave the path that has been tuned. Parking, the throttle's accounts, giving way and the limits on heads
all go by connections with one request at a time, and would need a second form. So would the attacks on them, with new ones for resets, continuations and header tables.

## A stream that the tabs share
It costs a proxy nothing, and saves it eight streams of ten. It is 330 lines of the TypeScript client, and helps no other. **We chose it.** A balancer with HTTP/2 remains for the others.

| How | |
|---|---|
| a SharedWorker | it needs a script of its own on the site, and some phones' browsers have none |
| the oldest tab runs one watch, and passes on its events | if that tab is frozen, nobody says `stale`. And a new tab needs a first state from after it came |
| **the newest tab opens a stream of all their keys, and passes on its bytes** | chosen. Each tab keeps its own lease, choice of proxy and errors |

The hard part is going from one stream to the next. If a tab reads the old one while the new one is being opened, the new one's first state may be older than what it has shown. Versions do not tell, since every absence is version 0.
So a tab first stops reading, and then takes a ticket, and reads only a stream whose opener had seen that ticket. No timing decides that. The old lease holds until the new stream has spoken of every key.

Each newcomer makes its group fetch all first states again. So a user's first two watches do not share, and one tab behaves as before.

`TestTenTabsEachWatchAStadiumAndBuy` has ten tabs of 202 keys in Chromium. They opened and bought in 4.4 s. All showed the last writes 0.3 s after the tabs with connections were closed, and 3.0 s after they were frozen. Without sharing, some never open.
Ten different stadiums at first failed: a union that got a 429 fell back to a stream of its own for good. Now only a refusal of the keys does. They still fail if the five tabs with connections are frozen. No other browser was tried.
