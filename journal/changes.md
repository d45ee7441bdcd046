# A stadium in one stream

**The problem.** A stream had 64 keys, and sent each state whole. With 1,000 writes a second, 13,000 watchers of 64 blocks lagged 4.1 s at p99, and fell silent for long enough to reconnect.
Four whole states a second of 200 blocks would be 4.4 GB/s from one proxy. The goal was 13,000 watchers of 200 blocks within 500 ms at p99, for 10 kB/s each and 1.5 cores.

**The roofline** is the system call. A write over TLS takes a bare Go server 9 to 11 µs whatever its size, and 16 on a busy machine. Writing to 13,000 every 300 ms is so 0.4 to 0.7 cores.
In 300 ms about 155 of 200 blocks change, so 10 kB/s leaves 19 bytes for each.

## The change
A hold alters three places in a block's 430 bytes. The sizes are worked out by hand, but for the last.

| | Bytes for a hold | |
|---|---|---|
| JSON Patch, or merge patch | over 270 | the map is one string, which they replace whole |
| the log's way: leave out the ends that stay | 30 to 280 | the counters are far from the seat |
| edits as JSON arrays | about 33 | readable, and twice too long |
| those, deflated once for all | perhaps 10 | only if all have the same keys. Balancers buffer it, and each client needs an inflater |
| **edits in printable digits, with the key as a gap and the version as a growth** | 14 | chosen. A decoder is 20 lines |

Edits count bytes, and are cut between characters, so that a stream stays UTF-8. A patch takes 0.24 µs to make, and 3.4 ns a byte for the worst input that we could think of.
The search is greedy. Where alike records shift, it takes each for a small change of its neighbour: inserting two of 99 took 214 bytes, where 70 would do.

## What is shared
The first plan was one encoded frame for all streams with the same keys. But a page watches the stadium *and its own cart*, so no two would be the same.
What is shared is each key's patch from each version that some stream has, and a stream's write copies those together. For 200 keys that takes 4.4 µs beside the 12 of the write, and it works for any overlap.
It also lets the end of a pass have newer states than its beginning, so the lag is one pass and not two. Cursors and leases did not change, since a patch is only another spelling of an event.

Two maps had an entry for each stream and key, 2.6 million of each. One became a slice, and the other is made only for a caller's second stream.

A stadium's keys took 6 kB of URL: more than a connection's buffer, and nearly nginx's limit. A body would have needed a second route, and users' bodies have only 8 KiB. Groups like `block/(1,2,3)@osaka` take 0.7 kB.

## Figures
`fletch-lab crowd --shoppers 13000 --at-once 256 --watch 10s`, with the proxy on four cores of a quiet machine, three runs each. Cores include the buyers' 0.4.

| Blocks | Lag p50 | p99 | kB/s each | Cores | Stale |
|---|---|---|---|---|---|
| 64, whole states at 1261a67a (two cores, and another program) | 2,000 ms | 4,100 | 7 | 0.8 | silent for over 3 s |
| 64 | 174 to 177 | 344 to 360 | 3.0 | 1.26 to 1.32 | 0 |
| 200 | 203 to 222 | 558 to 664 | 4.7 to 5.1 | 1.40 to 1.46 | 0, 4 and 8 |

All ended on the final values. **The goal for the lag is missed.** A write took about 25 µs on that machine, so the writer had used up its core. Those runs are from before the second and third fix below.
Two runs after them, with all processes on four cores of a busy machine, had 486 and 597 ms, 1.1 to 1.2 cores and none stale. Passes took 300 to 370 ms, and two took 500. [The long passes](long-passes.md) were traced later.

## What went wrong
- **Newcomers waited for passes.** First states are 96 kB, which is more than a turn or a new connection takes. Each further turn came 300 ms later. New streams now have turns of their own, every 10 ms.
- **We blamed that for eight lost leases.** They went on in fours, and the lab has four streams of whole states. Those were due over 64 KiB in each pass, so they were never told all, and got no heartbeat. A turn now grows with the keys.
- **The buyers lost 15 ms.** The pacing of rounds took the writer's core for strain. Work on borrowed processors no longer counts.
- **A map's first watcher was refused,** since only 64 of a user's keys could await their states. That is now 512. Her rate still pays for those that turn out absent, so what an account can keep up is unchanged,
  but its first burst is eight times as large. With 300 accounts that took other shoppers' calls from 44 to 303 ms at p99, so new keys beyond 64 now share a rate at each proxy. Then it was 50 to 88.
  She was also fined if she hung up before the states came. Her keys now stay watched until it is known which are absent.

## Left
One goroutine writes, so a proxy with more than 12,000 to 14,000 busy watchers has passes of over 300 ms: about 1.2 s for 50,000. That is extrapolated, since a process here has 20,000 files.
