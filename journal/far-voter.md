# The far voter: the last 20 ms of a remote checkout

## The problem
On `peak` with 10 regions of 4, a single PostgreSQL in Frankfurt has a p99 of all checkouts of 169 ms, and Fletch one of 174 to 177 (in runs whose reports were not kept). One checkout in
twenty is remote, so that is the 80th percentile of the remote ones. Their round trip alone would allow 154.

## Where the time goes
We traced the remote checkouts of four seconds in the timed simulator (`--trace 16,20 --trace-class remote_checkout`), and kept those between regions at least 100 ms apart.
The simulator's disks are slower than those of the real runs, so its p99 is 180.

| ms | |
|---|---|
| 154 | the round trip |
| 17.5 | **two detours:** the cart goes through a courier of its own shelf, and the answer through one of the event's. From `world.json`, at this percentile |
| 4.1 | at home: the client, finding the cart, and the slowest of three syncs. This and the next are means |
| 3.6 | at the event: finding its shelf, and three syncs again |
| 2.1 | the shopper's answer, jitter, and lingering on the two long links |

We had expected hubs, buckets, lingering and pacing to matter. Hubs are not on the way, and a bucket or a wrong shelf costs 0.4 ms, inside one region.
With no spacing between entries at all, the p99 went from 180.1 to 179.8. So only the detours can close the gap. PostgreSQL has one of 20 ms on top of a shorter way:
its farthest shoppers, in Singapore, are 146 ms from Frankfurt.

Lingering did matter to a hot sale, whose links are always busy. A courier's messages have already waited to share a log entry, so they no longer linger:

| p99 in ms, with the same conditions as [below](#measured) | lingering | not |
|---|---|---|
| `peak`, all checkouts | 180.1 | 179.4 |
| `hot-block`, the sale's checkouts; their median | 200.7; 166.3 | 199.0; 160.9 |
| the same on 40 regions | 206.7; 156.2 | 203.3; 151.4 |
| CPU µs an operation in those three | 451, 575, 559 | 450, 577, 562 |
| `overload` at `--seconds 0.3`, three seeds, all checkouts | 13,045, 11,182, 13,184 | 15,072, 11,189, 13,230 |

The figures further down are from before this.

## Can a checkout's own way be its second copy?
A remote checkout passes through two regions anyway. The cart could leave once it is on two disks at home, and the event's region be its third copy. The answer
could leave in the same way, and the shopper's proxy sync it before replying. P1 would hold, and the wait would be the round trip and four syncs: **about 158 ms.**

The trouble is the failover. **Whoever may be an entry's only copy outside its region must be asked when that region is lost,** or a new leader would serve
without an acknowledged write. So this design needs all of these:

1. The copy must be the shelf's whole uncommitted log, and not one answer, since that operation ran on the draft. That is up to 20 ms of other shoppers' entries with each answer.
2. A leader that is elected without a voter from home must fence every proxy that may have such a copy, take the longest, and only then serve. That is every proxy in the world, since any can be an origin.
3. It cannot do without one that is silent. After the loss of a region *and* any other proxy, that region's shelves would be stranded. When a tenth of all
   proxies vanish, 1% of shelves lose both voters at home, and all of those would be. Today 0.8% are stranded in all ([replica-placement.md](replica-placement.md)).
4. Origins would have to keep these copies through restarts, know when their own disks are old, and take part in recovery.

Sending only the cart before its give commits, as an [express parcel](express-parcels.md) does inside a region, needs no such log. It would give 160 ms plus syncs. But
it needs points 2 and 3 at *every* failover, with shelves for proxies. We built neither. Both make a failover depend on the whole world, to save a tenth of one percentile.

The remedy for point 3 is to allow only a few, named holders of that copy, and to count them by majority. Those are voters. So the question becomes where a shelf's voters should be.

## Options
Two voters at home and any third are a quorum, so every other voter can already be a courier. Waits are from `world.json` alone, for the 80th percentile of all pairs of regions.

| The three voters abroad | 10 regions | 40 regions | Commits wait for a far one |
|---|---|---|---|
| two in the nearest region, one in the next (the default) | 171.5 | 202.5 | never |
| two in the nearest, one far | 166 | 199.5 | without two of the other four |
| **one in each of the two nearest, one far** | 162 | 197 | without two of the other four |
| one in the nearest, two far | 158 | 196 | without any one of the other three |
| no detours | 154 | 186 | |
| *one PostgreSQL, in the best place* | *166* | *238 for its farthest region* | |

The fourth would slow a region's checkouts at every restart. The third is `--far-voter`. The far one goes where it shortens the sum of the ways to all other regions most.
Weighting the long ways more gave the same 162. It changes no rule of custody or of Raft, only the controller's plan (`controller/farvoter.go`).

## Measured
In the timed simulator, at `114b8e4`, one run each of the same seed. 10 regions have 4 proxies and `--scale 0.1`; 40 have 3 and `--scale 0.15`. All are p99s of all checkouts in ms, unless named.

| | 10 regions | with a far voter | 40 regions | with a far voter |
|---|---|---|---|---|
| `peak` | 180.1 | **171.4** | 214.3 | **209.5** |
| `peak`, median of remote checkouts | 155.7 | 141.8 | 154.9 | 150.0 |
| `peak`, CPU µs an operation | 451 | 454 | 455 | 457 |
| `baskets` | 307.9 | 300.3 | 293.1 | 286.4 |
| `hot-block` | 198.7 | 202.8 | 208.1 | 204.3 |
| `hot-block`, median of the sale's checkouts | 166.3 | 156.1 | 156.2 | 154.7 |
| `region-loss`, its worst second | **1,433** | 1,829 | **1,090** | 1,625 |
| `region-loss`, the ten seconds after the first failover | **195** | 292 | **210** | 296 |
| `region-loss`, the longest checkout | **1,880** | 2,865 | | |

On 40 regions `region-loss` was stopped after its first fault. `hot-block`'s p99 moves by 4 ms with any change, so only its median says something.

## The choice
It is a setting, and off by default. Halden has 40 regions, where nearly every region has a neighbour on the way, and a single primary is far behind in any case. There the far voter saves 2% each day,
and makes a region's loss half as long again. On 10 regions it saves 9 ms, which is about what Fletch lacks against PostgreSQL. `fletch-lab compare` plays both.
Two hundred seeds of the fault simulator passed with it on each of 6 × 2 and 5 × 3, and some of its usual seeds now draw it.
