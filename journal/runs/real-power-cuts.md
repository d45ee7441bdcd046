# Real power cuts, on machines of one core

## The question, written before any machine was started
A kill on one machine keeps the page cache, and the simulator's disks are our own idea of a disk. Guests, the witness that saves beside a commit, and syncs that are put off have met neither a real loss of power nor a real partition.
**Does a sale stay right when machines of one core lose their unsynced writes: one at a time, a region at once, and all at once?** And do `churn` and `holder-loss` end well, with a real partition on top?

The brief asks this of 1,000 machines. Starting them would take about 190 core-hours and one run 90 more, which is most of what three record sales leave. So it is asked of 100.

## All three histories were right
7718dc2d ran as 100 proxies in 20 regions, each on a machine of one core, at 24,500 operations a second with a sale of 2,000. It cost 24 core-hours.
A power cut killed every program without closing its connections, and dropped what had not been synced. The partition cut Osaka off from the other proxies for 8 s, and left its clients.

| [Reports](reports/power) | Faults from outside | Operations checked | Never answered | Checkouts' p99; longest | Stolen: median; most |
|---|---|---|---|---|---|
| a sale | power cuts of one machine, of Osaka's five, and **of all 100;** a partition | 3.0 million | 88,811 | never | 13%; 61% |
| `churn` | two power cuts; a partition | 2.8 million | 3,183 | 2.8 s; 17.9 s | 14%; 59% |
| `holder-loss` | a power cut; a partition | 2.4 million | 3,062 | 1.9 s; 13.6 s | 14%; 49% |

After the power cut of all, nothing was answered for about 15 s, and nobody had to act. The cluster then answered up to 44,000 a second, but had not worked off its backlog when the load ended. The generators were up to 10 s late in that run.
In the other two runs every checkout was answered, and the operations that were not were due during the partition.

## A second question
In all three runs a real partition of Osaka stopped some of its neighbours' checkouts until it healed. Neither the simulator nor 40 proxies cut apart by nftables on one machine show that.
**Is it the partition, or the one core?** Half as many machines play the same load for each proxy, once with a real cut and once with an emulated one.

### Neither: it was probably one weak machine
With [50 other machines](reports/power), for 4 core-hours, the longest checkout took 2.3 s around the real cut and 2.4 s around the emulated one. Everything was answered, and both histories were right.

In all three runs on 100, the thread of seoul-3 was the busiest by far: up to 71% of a whole run, where the median was 21%. Osaka's and Tokyo's shelves need a voter in Seoul once Osaka is gone.
Among the 50, seoul-5 was such a machine in a milder form. It had rounds of 100 to 400 ms, and was still handed one of Osaka's shelves. We lost the logs of the 100, so this is not proven.

**What outlasted the cut was our own `Retry-After`, by all signs.** Seconds after the heal new operations were prompt, while those from the cut came back at about 300 a second.
A proxy with slow rounds [asks the refused back at a sixth of its pace](../shared-cores.md), up to a minute ahead, however short the trouble has been. We tried to bound that by how long the refusals have lasted.
In the timed simulator no cut refused enough to show a gain. These are 15 proxies under a surge of 12 s, with one seed:

| The longest absence | Answered a second | Never answered | Checkouts' p99 |
|---|---|---|---|
| a minute, as it is | 20,652 | 10,229 | 2.9 s |
| 4 s, and twice what the refusals have lasted | 20,593 | 7,344 | 3.2 s |
| 4 s, and once that | 20,216 | 1,167 | **10.0 s** |

Browsers who return sooner cost the buyers, and buyers come first. So it stays. The trial was three lines in `Turns.GiveSparingly`, copied from `Give`.
