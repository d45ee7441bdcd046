# A simulator in which work takes time

## The problem
At 400 proxies Fletch collapsed on workloads that it passed at 40. A real run of that size needs fifty machines, cannot be replayed, and leaves
no trace of why. [The first simulator](simulator.md) replays, but its rounds cost next to nothing, so no proxy ever has more work than time.
[The lab's guide](../lab/README.md#workloads-on-the-simulator) says how to use this one.

## The choices
**A new engine, and not costs added to the old one.** That one has a single queue of events and watches every commit. The core alone needs
15 to 25 s of processor time for a second at the target's load, so one thread would have taken half an hour a run.

**A region to a thread.** No two regions are less than 10 ms apart, one way. So all can run 10 ms ahead without hearing from each other, and
then exchange messages in a fixed order. The result does not depend on the number of threads, and a test holds it to that. We did not try a
proxy to a thread: proxies of one region are 30 µs apart. The price is that the busiest region sets the pace, and a run keeps only about ten cores busy.

**Costs from a table, and not from this machine's clock.** Measured time would catch every slow scan in the core. But no run would replay, and
the same seconds of one workload measured 16 and 27 s here, with other work on the machine. The timeline shows the measured time beside the
charged one, to give away what the table misses. Procedures need no hook: the core reads its processor clock every 256 steps, and each reading is charged.

**The shell is modelled where it can feed a collapse:** the server's own pacer and lag meter, its bounds, sockets that are read in turn (now [peers first](peers-first.md)), a second
processor at 95%, ten proxies on eight cores, relays and lingering, 16 MB on a link, refused ports, one sync at a time, and bandwidths. Shoppers
follow the contract's rules, with as many connections as they like.

**Left out:** TLS handshakes, links' pings and changes of relay, the collector's pauses, limits on memory, the processor time of the machines'
tunnels, and a generator that runs short of connections. `max_rss_mb` counts only the replicas' data. Rounds are charged by what goes in
and out, so a scan that grows with a queue costs only a flat 0.3 µs an element, ten times a second.

## How near it comes
The costs in [costs.go](../lab/timed/costs.go) were guessed from [core-costs](core-costs.md) and [one-thread](one-thread.md) before the first run.
Only those for a byte were changed afterwards, after timing an atlas's encoding (0.3 to 0.8 ns a byte) and decoding (2.5 to 3.5).
Each cell is **real / simulated**, one run of each, with the core as it was before any collapse was mended. Waits are in ms. The real runs are in
`reports/couriers`, unless said.

| At 400 proxies | µs an operation | busiest proxy, cores | checkout p99 | regional read p99 | stalls |
|---|---|---|---|---|---|
| peak | 423 / 462 | 0.29 / 0.27 | 211 / 212 | 4.6 / 3.3 | |
| hot-block | 425 / 477 | 0.61 / 0.61 | 210 / 208 | 5.6 / 3.3 | |
| holder-loss (`reports/fleet`, before couriers) | 461 / 482 | 0.43 / 0.35 | 247 / 218 | 5.1 / 3.4 | 1384, 1935, 1142 / 1102, 1717, 1174 |
| region-loss | 433 / 491 | 0.29 / 0.42 | 225 / 220 | 28 / 32 | 1695, 2923 / 1561, 2730 |
| churn | 438 / 500 | 0.44 / 0.37 | 216 / 224 | 5.0 / 4.1 | at most 1367 / 1787 |

Peak and hot-block were simulated at 30% of their length, churn at 40%. At 1,000 proxies, a tenth of peak's length gave 524 µs and a p99 of 213 ms.
The real run of that size had 2.5 times the load, so it is no comparison.

| Smaller clusters | Real | Simulated |
|---|---|---|
| capacity, 15 proxies at 90,000 a second: µs an operation (four real runs) | 123 to 167 | 119 |
| holder-loss on one machine, 5 × 3 at scale 0.04: µs, checkout p99, longest stall | 525, 1116, 1923 | 489, 1175, 2026 |
| rolling-deploy, 10 × 4 at scale 0.1: checkout p99, longest stall | 523, 1700 | 416, 1187 |
| flapping-region, the same: longest stall | 3500 | 3695 |
| global-on-sale, the same: `sale_checkout` p50 and p99 | 165, 208 | 168, 207 |
| overload, the same (`reports/fleet`): sale writes a second | 24,000 to 29,000 | **under 13,000**; 22,600 with `--slowdown 0.6` |
| and its regional reads' p99 | 238 to 357 | 243 with `--slowdown 0.6` |

**The misses.**
- A hot holder is charged about twice too much. Its objects are in the cache and its batches are large, and the table knows neither. We left that,
  because the errors below point the other way. Judge overload with `--slowdown 0.6`.
- The far tail is too kind. The longest checkout of peak took 1,012 ms, and 297 here. Baskets' p99 was about 600, and 490 here.
- Both lasting collapses need `--slowdown 1.4`. Rented processors differ by more than that, and their tunnels use the same cores.
  So a mend should be shown at 1.4.

**The speed.** On 32 shared cores, loading two million objects took 13 to 45 s, and a simulated second 1.3 to 3 s, in 20 to 30 GB. A collapse is slower,
up to 7 s. Checking 5 million operations took 41 s. The simulator's own code is about a tenth of the profile. Asking for huge pages after the heap
had grown, as a proxy does, could not keep up: reserving them beforehand cut a short run from 445 to 342 s of processor time.

## The collapses
| Workload | Real | Simulated |
|---|---|---|
| rolling-deploy | p99 over 30 s, for good | p99 reaches 1.9 s, and it recovers (with the first costs of a byte). At 1.4: 11 s, and still unstable 40 s after the last leave |
| flapping-region, slow phase | p99 10 s | **not reproduced:** 1.1 to 1.5 s, also at 1.4, and with 4 cores a machine |
| flapping-region, the cuts | a backlog of 2.5 million, growing | 3 to 5 s at each cut, and it recovers. At 1.4: 700,000 and growing, 15 s after the last |
| sudden-tenth | p99 26 to 29 s | two shelves are stranded, so 1.2% of operations get no answer, which is enough to take the p99. It recovers 5 s after the restart |
| baskets | p99 about 600 | 490 |
| watched-sale | a like sale stayed at home: 188 / 216 | it stays at home: 161 / 183 |
| global-on-sale | `sale_checkout` 175 / 316 | 164 / 301, with the holder at 0.7 cores: only distance |
| overload | | the holder rations and stays at 1.3 cores. The refused wait in a backlog that grows by 27,000 a second |

These are the mechanisms in the simulator. None has been confirmed by a profile of a real collapse.

1. **The atlas grows with every leave, and always travels whole.** A retired shelf leaves a mark for each of its lanes, about 9 kB in all, and none is ever
   dropped. After 180 leaves the atlas has grown from 109 kB to 1.7 MB. Each version is encoded for each neighbour in the tree, sent again to whoever
   lags, and synced through the same log as commits. A hub then handles over a hundred atlases a second, in rounds of 200 to 400 ms, and its region's requests
   for objects abroad wait for it. Late heartbeats bring elections and changes of voters, and those bring new atlases. We had not suspected this.
2. **Busy objects climb onto one shelf, without any fault.** A few baskets over two events take Frankfurt's and São Paulo's counters to the sale's holder
   in Osaka. Its load rises from 0.62 to 0.76 cores in 16 s, and checkout p99 from 206 to 361 ms. The blocks stay behind, so *regional* checkouts cross the world.
3. **A request and its objects trade places.** The request takes a block to the counter, and goes back to look at the next object. The block, a visitor,
   goes home before the request returns. After 800 ms, resends and the shopper's retries add more requests for the same operation, and each moves objects.
   With Osaka slow, traces show eight and more crossings.
4. **One proxy inherits all.** A leaving shelf's objects go to one successor, which came to have 25,000 instead of 5,000. A cut-off holder's
   shelf goes to one neighbour, whatever its load. Leadership returns 3 s after a cut has healed, just in time for the next.
5. **A full holder works on repeats.** Each new leader makes all origins resend what is pending: 160,000 in one second. The holder then takes 44,000 requests
   a second to run 1,900, and has not cleared one cut's backlog when the next comes.
6. **A full proxy attracts shoppers.** A request for a shelf out of reach waits 10 s, and a shopper has up to four open. At 16,384 of them a proxy answers 429 to
   everything. Shoppers take a 429 to be about their objects, so they trust that proxy, stay, and ask again every second. Refusing them takes the time that its peers' messages need.
7. **A basket over two regions takes two round trips in a row:** one to look at the far objects, and one to fetch what is missing.
8. **Reads count like writes** in the choice of a sale's region, so 10,000 reads a second outvote 1,200 writes.

## Wrong guesses
- **The first shell read every request as it came,** and owed the time to the next round. A flood then stopped the loop for seconds, and one proxy "used" twelve
  cores. Requests now wait in their sockets, in turn with the peers' packets. In that version flapping-region collapsed without any slowdown. We cannot tell how much of
  that was the flaw: by chance, the sale's shelf also fell to Tokyo's busiest proxy. Near the edge one run proves little, so try several seeds.
- **We expected the costs to need fitting.** The first run of peak was within 10% of the real one.
