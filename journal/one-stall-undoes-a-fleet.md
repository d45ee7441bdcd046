# One stall undoes a fleet

Why [the ten-minute run](runs/the-proof.md) of 23c43b2b collapsed. Nothing is mended.

## What the logs show
Madrid did not lead the atlas. Its place in the tree was not checked. Its machine did not stop: the host stole 60%, and rounds took up to 1.2 s.

| From 14:05, s | |
|---|---|
| 11 | Madrid slows. Its proxies never report a bad host: their neighbours share it (`fitness/host.go`) |
| 15–28 | Its ten shelves lose their quorums |
| 18–25 | Three distant machines report bad hosts (27–51% stolen, under 15% idle). Proxies with slow rounds: 11, then 109 |
| 36 | 196 have slow rounds. The atlas's leader loses its quorum |
| 39 | **The lab reads `/metrics`** |
| 42 | 392 have slow rounds. Those turning unready in 3 s rise from 17 to 215 |

There was little room. Proxies used 2.2 of a machine's six cores, and 3.3 in the collapse.

## Shown: a scrape starts a storm of handshakes
In trouble, `/metrics` starts a survey (`Surveyor.Recent`). If the atlas's voters miss its 2 s, `Survey.cover` asks **every proxy, each on a new TLS connection**: up to 160,000 handshakes.
The next scrape shows the verdict: 323 proxies said `minority`, which takes 200 questions in vain. Its advice mentions `fletch salvage`.

Every later scrape did the same. Answers fell from 39,000 to 14,000 a second at the first, and from 36,000 to 14,000 at the second. Scrapes in health did nothing.
The manual advises one every 15 s; the lab made one a minute.
It is not the whole cause: answers came back to 46,000, and sank again before the next scrape.

## Shown in the simulator: a stranded shelf costs everybody
While any shelf is stranded:
- Each proxy that lacks an arrow into its buckets sends `Search` to all 400 (`locate/seek.go`), and through the hubs too.
- Writes everywhere first read every object not sighted since (`submitter.doubtful`). Each newly stranded shelf clears the sightings.

| A proxy's messages a second | Second 3 | 9: the spread | 40 |
|---|---|---|---|
| `Search`, `Searches` | 0 | 178 | 185 |
| `Read` | 68 | 135 | 119 |
| `Ping`, `Pong` | under 20 | 96 | 158 |
| `Outage`, `ServiceProbe` | under 20 | 20 | 158 |
| Raft | 381 | 338 | 152 |
| Relayed | 28 | 241 | 537 |

At 40, packets take 60% of all processor time, and shoppers' requests 20%. **Dropping all searches only delays the collapse, by a second or two.**

What goes to all is mostly relayed. Real proxies on five healthy machines went from 970 messages sent a second to 3,200, and from 25 relayed frames to 1,260, with the same successes.
Until second 30, all 805 links that timed out had an end on Madrid's machine, so broken links did not spread it.

## Guesses
- **The loop:** that work fills more machines, whose shelves are stranded in turn. The simulator's mix may not be the real one.
- Overdue links resend their frames, and lapsed atlas leases poll everybody. Both would feed it.

## The lab's part
The generators probably did not begin it: rounds were slow inside the proxies, and no handshakes of clients waited at the first three scrapes. Retries then raised a proxy's requests from 125 to 300 a second, which helps to keep it down.
Whether generators ran out of connections is unknown.

## The recipe
Keep one phase of `ten-minutes.json`, with `rate` 50000, `events` 10000, `carts` 600000 and `"faults": [{"at": 2, "do": "stutter", "target": "region-of-event:26", "for": 20, "ms": 95}]`.

`fletch-lab sim --workload FILE --no-check --cores 3 --slowdown 5.5 --busiest 1 --until 40s`

From second 12 to 40, under 2,700 a second are answered. The model has no scrapes, tunnel or generator's limits.
It starts fuller than the real fleet (p50 160 ms), and no run was without the fault. At slowdowns of 2.5 and 4, searches and reads surge alike, and the fleet carries on. One seed.

## Try first
1. Let no scrape start a survey of all. Test on real proxies: pause the atlas's voters, scrape, and count connections.
2. Give searches, outage reports and polls one budget, and send them through hubs. Ration the reads before writes.
3. Count messages by kind in `/metrics`.
4. Compare a host with other regions' when all neighbours share it.
