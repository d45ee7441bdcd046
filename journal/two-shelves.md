# Why a region's objects stay spread over all its shelves

**The problem.** At 375 operations a second a shelf batches nearly nothing: each write has its own entry, packets and syncs. With a region's objects on two shelves instead of ten, each entry would carry several.

We built it: commit a3e05d6f, "Fill two shelves in each region first". Buckets and new objects went to a region's two oldest shelves, and those shed work to the others only from 3,000 operations a second.

`fletch-lab sim --workload … --regions 5 --proxies 10 --scale 0.125 --seconds 0.5 --no-check`, one seed each. The processor time is the simulator's model.

| | All ten | Two first |
|---|---|---|
| `peak`: µs an operation | 567 | **415** |
| `peak`: checkouts' p99, ms | 180 | 181 |
| `holder-loss`: checkouts' p99 | **526** | 720 |
| the same, regional checkouts alone | **103** | 182 |
| the same: operations that waited over 1 s | **0.17%** | 0.38% |
| the same: its three stalls, ms | 1,664; 3,274; 982 | 1,825; 2,151; 1,090 |
| `sudden-tenth`: checkouts' p99 in the fault's phase; in the last | **716; 194** | 784; 272 |
| the same: the stall | **3,535** | 4,254 |

**It lost, and the next commit removed it.** It saves 27% of the processor time when a proxy uses a quarter of one core, and pays for that on a bad day, in the figure that matters most.
Those two proxies would also hold five times the objects, so memory would run out on them while eight stood nearly empty. Those runs did not come near that.

**Wrong guess:** that the harm would be five times as large. A lost holder has five times the objects, but only one proxy in five holds any, so a loss at random costs the same on average.

It is no option either. A fleet that wants this trade can run fewer proxies in each region.
