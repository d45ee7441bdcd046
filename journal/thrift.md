# Thrift: packets and syncs are the cost

*[fewer-packets.md](fewer-packets.md) later found that an overdue commit had this switched off for a third of the time.*

## The problem
The first adaptive run on 40 one-core machines (`peak.json`, 10 regions of 4, 375 operations a second each) took 640 µs of CPU
an operation, with the machines 87% busy. We had expected Starlark, encoding and Pebble to matter. In the profile, running
operations was under 4%; system calls and futexes were 43%, and the machines' network tunnels cost as much again outside the
process. At 160 entries a second nothing batches by itself: each entry was 8 messages and 5 syncs.

## What we changed
- A leader sends each entry at once only to the fastest quorum, and to the other two replicas every 60 ms. If a commit is 3 ms
  overdue, everything goes to everyone again. `--lavish` turns this off.
- Only the slowest replica of the quorum is in a hurry. The others, and the leader, may put off their sync by up to 8 ms.
- Acknowledgements of parcels and notes wait for a packet that is going anyway.
- Each region's proxies share a directory (`journal/errands.md`).

| 40 one-core machines, one run each | µs an operation | `regional_checkout` p99 | `regional_read` p99 |
|---|---|---|---|
| before | 640 | 2.42 floors | 18.2 ms |
| all of these | 560 | 2.32 floors | 13.9 ms |

That is far less than the halving that counting packets predicted: a process that is woken for anything pays most of the price.
The page that `make figures` writes to `out/` has `--lavish` against the default on one commit.

We did not make the replica in the leader's own region lazy, though it has the most slack. It must have the best log when the
leader dies, or the shelf fails over to another region.

## The hot holder
4,000 visits a second from 40 proxies are 8,000 small packets. Requests between regions now linger for 8 to 20 ms on a link that
has just been written, so that relays batch them; a quiet link never waits.

That was not enough on one-core machines, where a proxy gets about a third of the core (steal was 24%, the tunnel 20%, and the
machine's own housekeeping 17%): `hot-block.json` collapsed both before and after. On two cores it has a p99 of 227 ms, and the holder
uses 0.59 of a core. So the large runs used two-core machines, until [one-thread.md](one-thread.md) made a proxy cheap enough for
`peak` on one ([full-scale.md](runs/full-scale.md)).

The collapse also showed a wrong guess. Rationing began when the loop was 80% busy, and then throttled to 900 writes a second,
because the time went to refusals and not to the hot object. A loop that batches is *meant* to be busy. It now goes by how long
inputs wait, and [overload.md](overload.md) refined that.
