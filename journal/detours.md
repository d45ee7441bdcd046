# Detours: reachability belongs to pairs

## The problem
A tester dropped all packets between the two proxies of a region. Calls stalled at all eight proxies of the cluster, for up to 43 s, and the status showed nothing: both shelves kept their quorums.
[Bug 342](bugs/bug-342-an-operation-spans-a-cut.md) was the same between regions. Where only packets over 1,400 bytes vanished, even single reads stalled for 25 s.

The route had the wrong input. It kept to a direct link however long that was overdue, since "going around a slow target would not make it faster". That takes a silent link for a silent proxy.

## Options
| Option | |
|---|---|
| Let placement avoid the cut | Tried for bug 342, and not kept. It cannot tell a cut from a failover, and each kind of message needs a rule of its own |
| Go through the nearest other region once the link is dead | The tester's probe: 6 s. It is blind, so it fails if that region is cut off too, and all that is sent to a dead proxy takes the detour |
| Tell everybody the state of every link | Not built. It costs on every good day, and most pairs have no link to report on |
| **Search when needed, and prove the way from end to end** | Nothing is sent on a good day but pings. A dead proxy has no detour, so a pair that has one is broken, which gives the status its warning |

Finding the way is half of it. The messages that went into the broken link would wait for the core's timeouts, one after the other. So a link keeps its frames until a later ping is answered, up to 256 KiB, and sends them again by the new way.
That also serves a relay that falls silent. It is now bypassed 120 to 220 ms after its silence could first be known, where that was 200 ms to 300 ms and a round trip.

## What failed
**Small searches pass where large packets vanish.** A detour was found through a link that had the same fault, but had been idle. A search now pads each link that it crosses with 9,000 bytes, at most every 3 s. So does a link that replaces a stalled one.

**A full link passed for a broken one.** At first any overdue link was gone around, and cuts cost only 0.4 to 0.5 s. But in a drain at 20 Mbit/s, writes then waited 99 s, and with 1% of loss 65 s.
The detour reordered appends, Raft took each gap for a loss, and it sent up to 6.6 MB a second again on a link that carries 2.5. A full link differs in that bytes keep arriving at both ends.
So a link is broken only after 500 ms of silence, or if the other end is searching too. A relay is still bypassed at once, since no appends go through relays.

## Results
These are single runs of [test/network](../test/network/main.go), with 8 to 16 real proxies on four shared cores. Every answer was checked.

| Fault | Longest wait before | Now |
|---|---|---|
| A cut between a region's two proxies | 43 s | 0.7 s |
| Large packets vanish between two regions | 25 s | 0.7 s |
| One direction fails between Osaka and Frankfurt, with four proxies each | not run | 1.0 s |
| A quarter of all connections between regions vanish | not recorded | 0.9 s |

On a good day, a busy direct link carries a pong every 300 ms, and a busy relay's link one every 100 ms, where that was 100 ms and a round trip. Each frame is copied once more.

## Limits
Snapshots and questions have connections of their own, which go through a tunnel at the detour's first proxy. That fails if this proxy cannot dial the target itself. A frame takes one detour at most, so a pair that only a chain of broken pairs connects stays apart.
The simulator only imitates detours (`Cluster.Break`), since it does not run the transport.

**Lots were too slow.** Where only one of six other regions had a way, the search often found it after the frames for it had expired: 13 of 135 runs of that test failed.
The three searches after a first that fails now try every region, and none of 144 did.

## A proxy that loses all its large packets
It has no detour, so its shelves must fail over. That took up to 4.3 s, where a clean cut takes 0.9 s, and the status showed only a proxy that was down.

Each direction of each link fails only at its own first large packet. My first guess was that the links which still worked kept the leader's quorum. So a proxy whose links to two regions
have stalled pads all the others. That alone gave 1.1, 3.3 and 4.3 s. The logs then showed a follower that had heard the leader for two seconds longer than the leader had heard it.
A deaf leader's small heartbeats still got out, so nobody campaigned until it had stepped down. An overdue link is now padded too, which fails its other direction.
Eight runs on a quiet machine then gave 1.3 to 1.8 s. With three such clusters on three shared cores of an overloaded machine, waits were 2 to 18 s, and in the worst runs all six proxies were unfit.
The price is 9 kB on an overdue link, at most every 3 s.

To others such a proxy looks like a paused one, which also takes connections and says nothing. So a handshake that stalls is tried again with segments of 1,200 bytes, and if only that one passes, the status names the pair.
Keeping that connection as the link was not built: snapshots and questions would need small packets too, and something would have to bring large ones back.
