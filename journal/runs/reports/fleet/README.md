One run each, at `d193214`, split over rented virtual machines with `fletch-lab node`, with fsync and tokens on and the whole history
checked. The machines' traffic goes through tunnels that use their own cores. Delays are Fletch's own emulation.

| Runs | Proxies' machines | Load |
|---|---|---|
| `*-shared` | of 8 cores, with ten proxies each | over TLS, from machines of 6 cores: 20 for 1,000 proxies, 10 for 400, 3 for 100, 1 for 40 |
| `*-pull*` | three of 8 cores for all 40 proxies | from one of 8 cores |
| `overload-40-machines`, three runs of the code of `ee89df8` | ten of 8 cores, a region to each | from five of 8 cores |

`peak-1000-shared` has 60% of the usual length. In its ramp, and once in `region-loss-400-shared`, a generator fell two seconds
behind and used up its connections. That counts against Fletch. The likely cause is a storm of TLS handshakes, since
[reproduced and mended](../../../load-generator.md).

`gridlock.json` at its full rate under `pull` has no report. It answered 100 to 600 of 2,000 operations a second, and we then stopped
its proxies by mistake before the final read. A second `peak` with a machine for each of 400 proxies could not be had.
