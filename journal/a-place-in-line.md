# A watch keeps its place in line

**The problem.** A proxy's [lobby](admitting-a-crowd.md) may keep a new connection waiting for 8 s. A watch took 3 s without an answer for a silent proxy, hung up, and dialled again at the back of the line.

| Option | Why, or why not |
|---|---|
| The lobby serves the newest first sooner | Tried, with no gain |
| Wait 10 s | Each silent proxy would then keep a watch stale for 10 s, and a lost region has ten |
| Wait longer once TCP has connected | A paused proxy's kernel connects too, and a browser does not tell |
| Probe the proxy | The probe waits in the same line |
| **Turn to the next proxy after 3 s as before, but leave the request open** | Chosen. Nothing has to tell the two cases apart |

A request is given up at the first turn after 9 s, which is about the 10 s that the lobby counts on. Two rules keep a late stream harmless.
All other requests end when a stream is taken, or one of them could later show an older first state: without that, a test saw the versions 2, 1, 3.
And a lease counts from the arrival of the head, not from when the watch gets round to it.

4,000 Go clients began a watch at once, at proxies that shared one core of a busy machine. One run each:

| URLs | Dials, before and after | First state, p50 | p99 |
|---|---|---|---|
| one | 13,324, 4,787 | 8.6 s, 5.2 | 20.9 s, 13.5 |
| two | 8,033, 6,836 | 6.3 s, 5.7 | 10.4 s, 11.3 |

**The price.** A watch may have three requests open, and a second one's handshake may be done in vain. With two URLs on the same core, that ate up the gain.
With one URL, a connection that a firewall has forgotten costs 9 s in place of 3. The time that a request took is [added to the 2 s](the-bounds.md) by which a live key may be behind, and can now be 12 s where it was 3.
That takes a path which holds up the head for so long, and it lasts only until the heartbeats behind it have been read, or the first lease has ended.

Tabs that share a stream would have replaced a carrier that waits in line. It now reminds them every 1.5 s. No test has a browser in a full lobby.

## Two chained timers
On 400 real proxies the lab found two watchers whose client "had not given up on a silent stream". The Go client set its timer for the silence only when the lease's alarm had rung,
for the rest of the 3 s as planned. In a program that had stood still the alarm was late, and the silence lasted that much longer. The application had been told "stale" at the alarm, so it saw no old state as live.

With the holder slowed by 650 ms, and the generator stopped for 5 s at the sale's end, 50 keys of 300 watchers failed that way. The timer now counts from the start of the read. None failed then, in one run.
