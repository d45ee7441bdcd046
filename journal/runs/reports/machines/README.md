These runs were split over rented virtual machines with `fletch-lab node`, with fsync, TLS and tokens on, and the whole history
checked. The machines' traffic goes through tunnels that use their own cores, and their processors differ by up to a factor of two.
In some runs a generator stalled for up to two seconds; we did not find out why. That shows as its lateness, and counts against Fletch.

| Runs | Proxies' machines | Load |
|---|---|---|
| `*-400`, `peak-400-1` | 400 of 2 cores, one proxy each | 20 machines of 4 cores |
| `peak-1000` | the same 400, two or three proxies each | the same |
| `*-400-shared*`, `peak-100-shared` | 40 or 10 of 8 cores, ten proxies each | 10 or 5 of 6 cores |
| `peak-1000-shared` | 80 of 8 cores, 12 or 13 proxies each | 20 of 6 cores |
| `*-40*` | 4 of 8 cores, ten proxies each | 1 of 8 cores |
| `*-15*` | 15 of 2 cores, one proxy each | on the proxies' machines, or 1 of 4 cores |

Delays are Fletch's own emulation, except in `peak-15-network` and `real-faults-15`, where the network put them in. In the large
runs, each run's idle proxies were still there during the first minute of the next.

`peak-1000` had more work than its machines had cores, and `peak-1000-shared` nearly so. `hot-block-400` rationed after one pause of its
holder, which the next commit made less likely. `hot-block-400-shared` began while the run before it was still ending, and was played
again as `-2`. A follow-the-sun and a region-loss on the 400 machines overlapped by our mistake, and were stopped without a report.

`real-faults-15` is `hot-block.json` with faults from outside, in this order: a region cut off for 7 s; a region's power cut, with
unsynced writes dropped; one clock a year ahead and another three hours behind; a disk held to 20 operations a second; a one-way
cut; a power cut everywhere; a machine destroyed. Every answer was right. After the last power cut the hot block's holder could do
little more than the offered load, so its backlog did not drain, and 2.4% of that phase had no answer in 30 s.

The three `pull` runs that are marked as failed are explained in `journal/pull.md`.
