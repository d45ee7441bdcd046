# Watches

Since [bug 8](bugs/bug-08-frozen-holder.md), a quorum confirms each read, and the holder's lease only keeps elections rare.

**The problem.** A storefront needed five polling loops, and in `global-on-sale` a read of the seat map waits 160 ms at the median. The aim was 100,000 watchers of
one sale, at most 400 ms behind at p99, for at most 10% of its holder's time and 20 KiB each. [The architecture](../docs/architecture.md#a-watch) says how it works now.

## The root reads
The first plan had the holder keep subscriptions, and push each commit. Listing what that push must get right gave the list of what a read already does:
wait for what a courier has told, hold the lease, find an object that is lent, arriving or departing, and answer for a name that is in no shelf. It also needed
a hook in the commit, and subscriptions that are handed on with every move of a cart.

So the end of the tree is just a proxy that makes ordinary reads, and its place is only a matter of speed. It is usually the holder, where a read is a function call.
Each tick it compares versions, and reads what has changed. Three things followed without more code:

- A proxy without watchers pays one empty loop a tick, and a commit pays nothing.
- A lent object moves no subscription. The root's read waits at home for it.
- When the tree fails, or a hub is full, a feed does what a root does. So the loss of a hub makes nobody stale.

The price is 25 ms of lag on average, for the tick, even when one quiet key changes.

A feed has one read under way at a time. With one for each tick, a leaderless shelf with 5,000 watched keys would park 150,000 reads where there is room for 16,384.

## Freshness
| Option | Why not |
|---|---|
| heartbeats, dated by their arrival | a link with 3 s of queue, or a hub that has lost its own way, looks live |
| each proxy asks its neighbour, who answers from what it has | the age grows by one period at each hop, and a path has up to seven or so |
| each question goes all the way to the holder | right, but it is a poll from every proxy |
| wall clocks | they never decide a right answer here |
| **the holder's word flows down, and each hop puts it on the next one's clock** | chosen |

A `Publish` says "this was the newest, so long after your stamp arrived". The receiver adds that to the time at which it sent the stamp, less an eighth for the clocks' rates. The result is too
old by the way up, and never too new. The same number decides a stream's first state, so that needed no read of its own: a watcher waits until `AsOf` has passed its start.

`stale` comes at an age of 1.7 s. In health the age stays under about 0.9 s: 300 ms between confirmations, a round trip along the tree, and the eighths. A proxy that is cut off keeps its streams and says `stale`.
Ending them would send its clients elsewhere sooner, but a stream could then never say `live`. The clients move on by themselves after 3 s.

## Along the tree, or straight to the holder
On the timed simulator, with 40 regions of 2, `global-on-sale --scale 0.05 --seconds 0.4`, and 20,000 watchers:

| | lag p50 | lag p99 | the holder's cores |
|---|---|---|---|
| no watchers | | | 0.73 |
| along the tree | 118 ms | 242 ms | 0.76 |
| each hub straight to the holder | 70 ms | 184 ms | 0.78 |

The holder has 250 watchers of its own in these, which are about 0.02. Straight is 50 ms quicker, and leaves a holder with 40 copies of every state to send. These blocks are small; seat maps would multiply that by
ten. Both are well within 400 ms, and the holder is what limits a sale, so the tree stays. The other way is three lines in `Feeds.aim`.

## The streams
A goroutine and a queue for each watcher is the usual way, and is most of the 30 KB that others report. Here a stream is a cursor for each key. One goroutine writes to all, and never blocks: beneath TLS,
what the socket does not take is kept, and the stream is passed over until that has gone. `TCP_NOTSENT_LOWAT` keeps the kernel from queueing megabytes of old states. A closed connection shows at the next
heartbeat, so nothing needs to read from it.

The cost is the system call: 16 µs a write. At 20 states a second, 500 watchers would take 16% of a processor. So a proxy with hundreds writes to each every 100 ms, and a busy one every 200 ms.
HTTP/2 would save a browser connections, but not a proxy its writes, since each shopper has her own anyway. The lab gives each watcher a connection for that reason.

Sixty-four keys may not fit in the 4 KiB that a connection has for a request's head, least of all beside a JWT. A larger buffer would be paid by every busy connection, so a watch that overflows is read again by a
second server with a large one ([longhead.go](../internal/shell/api/longhead.go)).

## Figures
`global-on-sale` at 400 proxies on the timed simulator, with 100,000 watchers. Its history was not checked at this size; at 40 proxies it was.

| | lag p50 | p99 | longest | missed | the holder's cores | `sale_checkout` p99 |
|---|---|---|---|---|---|---|
| no watchers | | | | | 0.73 | 306 ms |
| watchers | 135 ms | 275 ms | 398 ms | 0 | 0.74 | 303 ms |
| and the holder is killed | 130 ms | 278 ms | 971 ms | 0 | | |
| and the sale moves to Frankfurt | 156 ms | 264 ms | 349 ms | 0 | | |

That holder happened to have no watchers of its own. At 20 regions of 2, one with 500 went from 0.76 to 0.82, which is why a busy proxy now writes half as often.

Real processes ran on a machine with twice as much work as cores, so their waits mean little. With 10 proxies, 5,000 watchers over TLS and the holder killed, the lag was 80 ms at p50 and 237 at p99, none was missed, and
the history passed. 500 watchers of a busy key cost a proxy 0.06 cores. `fletch-lab idle --watch --connections 10000` found 7.8 KiB live and 10.0 KiB resident for each, and 0.16 cores for their heartbeats.
When the generator was starved, by 16 s, the lag's p99 was 846 ms. It needs 20 to 35 µs for an event, so two to four cores for 10,000 watchers.

Two pairs of runs on a quieter machine, at 500 operations a second, had a lag of 220 ms at p99. With the 5,000 watchers, `sale_checkout` p99 went from 265 to 276 ms and from 279 to 292, and its p99 in floors from 2.4 to over 4.
Most of that seems to be the generator's, whose shoppers queue behind its watchers: it was later by 3 ms at p99. When the watchers had processes of their own (`idle --watch --connections 5000`, as many writes a second), checkouts
went from 23.2 to 23.4 ms at p50, and from 28 to 30 at p99, as they do with idle connections.

On the simulator at 10 regions of 3, the loss of the holder's region left p99 at 190 ms. A root of the tree that was slow by 300 ms for 10 s, and then paused for 10 s, made it 416. Under `--placement pull`, where `hot-block`'s
object never rests and the root reads it from afar, it is 460 to 490. None was missed in any of them.

A quiet key costs each proxy on its path about 6 µs a second (`BenchmarkQuietKeys`). That is 3% for a hub whose region watches 5,000 carts, and would be 30% at its bound.

## Wrong guesses
- The simulator's first check held streams to the time of each *commit*, and failed at once. A courier applies an entry before the holder knows, and tells only of some of its objects.
  The promise is about acknowledged writes, and the check now is too.
- It also took a watcher who was shown "absent" for behind, after the key had been created and deleted again. One absence is like another, and the stream rightly says nothing.
- The story for a name that has gone back to its bucket passed without the bucket's version. The root had seen the stub, and remembered it for everyone.

## Under attack
Somebody who had not written this tried to break it. The protocol held, and two of its costs did not.

**The writer's turn.** It waited at the throttle as one caller, which is fair among a few tokens. But each address that connects is a caller too, and when a proxy dies its
watchers all connect at once. The lab could not show that, since its watchers share a few addresses. The writer now goes to the front, for half a burst at a time. Leaving it out of the
throttle would let 75,000 streams take the core's processor.

**Made-up keys.** A limit on all of a user's keys would have to allow a large arena's seat map, and 128 keys at each of 400 proxies already fill a hub. Keys that exist are shared with
other watchers, and only the application makes them. So the limit is on absent ones. At 64, one account makes 25,600 feeds in 400 proxies, which is half a hub.

## A reader that is behind
The first real run with 100,000 watchers failed. Its ten generators fell 12 to 30 s behind while the proxies idled, and the lab reported a watcher that was live at its end and lacked a write.
On loopback, with one of two generators stopped for 99% of the time, the same violation came at once, with 1,500 of 3,000 watchers missing a write. There were three faults, and none in the proxy's writer,
which retries a blocked stream at least every second and then gives it the newest states.

- **The lab hung up while others still wrote.** Each generator's watchers left 3 s after its own last operation. Now they leave in a stage of their own, after all generators' last answers.
- **The lab hung up with states unread.** Reading on for longer would have excused a late proxy too. So a watcher reads up to the first heartbeat that was *written* over 2 s after the end, and no further.
- **The clients called a backlog live.** `TCP_NOTSENT_LOWAT` bounds what waits at the proxy, but the client's own socket holds hundreds of states. A client that reads those never meets silence.

With these mended, the same starved run missed nothing, and showed the generator's lateness as lag: 27 s at p99.

| How a client can know | |
|---|---|
| always drain the socket, and keep each key's newest | helps a slow caller, but not a slow network or a starved process |
| a time in each event | an event's bytes would no longer be the same for all watchers |
| wall clocks | a phone's is not to be trusted |
| **heartbeats with the stream's age, on busy streams too** | chosen. They ride on other writes, and the client compares only how far two clocks have run |

A client that is behind says `stale` and passes the states on, since on a slow link it may never do better. If it stays behind it starts a new stream, which sheds the backlog.
An old heartbeat makes it `stale` only if it had to wait for it ([bug 341](bugs/bug-341-late-heartbeats-leave-a-watch-live.md)). If all did, a caller that takes seconds over each event would be told `stale` and `live` for ever.

**What a watcher costs the lab.** The guess was JSON. Not scanning values saved only 14% (1.01 to 0.87 cores for 5,000 watchers, one run each on a busy machine). Of the 20 µs that remain for an event, 40% are
the reads' system calls, 20% TLS, and 10% the scheduler. A poller of the lab's own would save perhaps half, and would no longer test Fletch's client. So watchers got machines of their own instead:
`--watcher-generators`. With 5,000 watchers beside it, a generator of operations was late by 50 to 80 ms at p99.
Apart from them it was late by 10, in a run with half as many watchers in all.

## Left
- Two accounts at all of 400 proxies can still fill a hub with absent keys. Others' new keys are then read by their own proxies, and come up to a second later.
- The 64 MiB of values have no quota. A caller who may read 256 of the largest objects can take them.
- Between proxies every state is sent whole. Clients get [changes](changes.md).

## A stream that stalls at the end
A later run with 100,000 watchers failed in the same words: a watcher was live at its end, and lacked a write. Its generators were full again. We could not tell who was wrong,
because the lab did not say why that watcher had left. So we made it say that, and starved generators on a small cluster ([the runs](runs/reports/starved-watchers/README.md)).

**Our first guess was wrong.** We expected a starved client's timer for silence to fire before it had read its socket. Nine runs with busy loops, stops and a narrow link
left up to 10,868 watchers without a write, and every one of them had been told `stale`. A client that is merely slow always finds old events in its socket, and says so.

**It takes a network that stalls,** as a full machine's does, when its traffic goes through a tunnel on the same cores. With packets delayed and then lost at the sale's end, 5,194 keys were live and lacked a write.
For 4,957 the lab had hung up because the socket was empty 3 s after the end. For 237 the client had just given up on a silent stream, and the lab hung up before it could say `stale`.
None had read a heartbeat that should have followed the write. **So the lab was wrong.** A proxy has 2 s to write, and the client 3 s more to notice that nothing has come, and the lab allowed 3 s for both.
We have not shown that this is what happened in the run at 400, whose report does not say why the watcher left.

| A new check | |
|---|---|
| wait 5 s | would excuse a proxy that is silent for 4 |
| ask the proxy whether it was late | would believe the accused |
| **read on, and go by the heartbeats** | chosen. They are in the stream, so they show when each part was written, however late it arrives. What comes after 3 s counts only if a heartbeat dates it before then, and the client may not give up meanwhile |

It lets a watcher off only on proof that the proxy wrote in time, and it replaces our guess at whether a generator had caught up. The same fault then left 610 keys, all on streams that brought
no heartbeat in 30 s, and none with a proxy that wrote late. **Such a run still fails,** since a dead link cannot be told from a dead proxy. The violation now says which kind it is.
