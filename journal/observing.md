# Graphs, traces, and the way that a request takes

**The problem.** The console showed where objects were, but not whether shoppers were being served. A bad deploy and a sold-out block were both
409 in `fletch_requests_total`, and the waits of checkouts were mixed with those of all other calls. Nothing could say why one checkout had been
slow. And `fletch where` drew the tree's path, which few requests follow: from Virginia to Tokyo it showed six proxies, where a request came to three.

Only the chosen designs were built. The others were dropped for the reasons given.

## Where the console's graphs come from
- *The page polls its proxy's `/metrics`.* That is one proxy of 400, and the graphs would be empty when the page opens.
- *The page polls all proxies,* which takes 400 connections from a browser, and CORS. *A Prometheus* would make the console need other software.
- *Counts ride on the reports* that proxies send the atlas's leader every second. We chose this.

Percentiles cannot be averaged, so a report has histograms, with eight buckets for each doubling. With six kinds of operation it grows by 350 bytes,
and a status by 14 KB. Decoding and adding the tallies of 1,000 proxies took 5 ms for each second, in a benchmark on a busy machine.

The counting is in the API. The core never hears of an operation that the turnstile or a caller's rate has refused, and those matter most on a bad day.
Refusals stay out of the percentiles, since they are quick, and would make the waits look best during an outage.

A sample of five seconds has four, five or six reports of a proxy. So each proxy's counts are divided by the time that they cover, and not by five.

**What is left.** The history is lost with the atlas's leader, and lacks the proxies that are cut off from it. Both happen just when someone wants to look.
Logging it would put a steady stream of writes on the atlas, so the page keeps what it has seen, and shades the samples that lack a proxy. We tried that under
`fletch dev --demo`, with a bad deploy and then a kill of that leader. The errors rose to 190 a second while rejections stayed at 0, and the graphs had one short gap.

## Who makes the spans
- *Each proxy exports its own,* as is usual. A context would travel in each message, and the core would hand events to the shell. That shows how far a lost
  request got. But spans are then laid out by wall clocks, which Fletch allows to be seconds apart, and a regional checkout takes 25 ms.
- *The request collects notes, and the origin makes the spans.* We chose this. The core has a list of plain structs, and no library. One limit at the
  origin bounds all the work. And the same list replaces the one that `where` had.

Each note has its proxy's monotonic time. So the stays are measured, and the hops together are what remains of the origin's wait. We divide that
by the hops' usual times.

**A wrong guess.** At first a hop by courier was taken to start at the leader. A checkout from Frankfurt to Osaka then showed 37 ms out and 37 ms back. Both couriers
were in Seoul, so that could not be true. The note now names the courier, and the same checkout shows 11 and 64 ms.

**Two traps.** The scheduler of costly calls counted a request's size as it came, and again as it left. With a note added in between, its count would have drifted,
so it now remembers the first. And the flag that asks for a trace must stay out of the operation's fingerprint, or a traced retry would be told that its ID was reused.
The simulator traces every fourth operation under all its faults, and checks that each trace is whole.

**Sampling.** OpenTelemetry's usual sampler decides by the trace's ID, or obeys the caller's flag. A shopper chooses both. So we draw our own number,
and give that, services and users a limit each.

## What the way showed at once
Under `fletch dev --demo` in 14 regions, a read from Paris went to Frankfurt by way of Oregon, where the object must have been earlier. News of a move spreads only
along the tree's path between its two ends, so other regions keep their old arrows until they next ask. The tree's path for the same read had no such
detour, and so had hidden this. It costs the first request of each such region, and we left it.

## What it costs
| | Before | After |
|---|---|---|
| Cores of a cluster, for each untraced operation (`lab/costs`, `BenchmarkOrdinary`): allocations | 153.1 | 153.1 |
| the same: bytes allocated | 10,096 | 10,073 |
| the same: bytes sent | 778.4 | 779.0 |
| The API, for a call (`BenchmarkRequest`): allocations | 10 | 10 |
| the same with a collector, if unsampled or over the limit (`BenchmarkTracing`) | | 10 |
| the same if sampled, with the first span alone | | 35 |
| The program | 53.9 MB | 59.0 MB |
| Its heap at the start | 1.16 MB | 1.36 MB |

The differences in time were below the noise of a shared machine. The exporter for HTTP links gRPC too, so a proxy that never traces still has about 4 MB more resident.
We kept it for its retries, its TLS settings and its variables, which operators expect.

## Testing
`make monitoring` points a real Prometheus at a cluster whose client makes a known mix of outcomes. It runs every query of the dashboard, and demands that mix there and in the
console. The traces go to the OpenTelemetry Collector's own receiver. That needs newer versions of libraries that the product also uses, which would have had `make test`
compile Pebble twice. So it is a module of its own.

We also traced every operation of the demo on four proxies for 50 s, and killed one midway. Each stage of the 16,459 traces lay within its request's span. Five spans had lost theirs.

Grafana is not in Debian: we checked the dashboard once against the schema in Grafana's Foundation SDK, and have not seen it drawn.
