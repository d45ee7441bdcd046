# Real power cuts, on machines of one core

## The question, written before any machine was started
A kill on one machine keeps the page cache, and the simulator's disks are our own idea of a disk. Guests, the witness that saves beside a commit, and syncs that are put off have met neither a real loss of power nor a real partition.
**Does a sale stay right when machines of one core lose their unsynced writes: one at a time, a region at once, and all at once?** And do `churn` and `holder-loss` end well, with a real partition on top?

The brief asks this of 1,000 machines. Starting them would take about 190 core-hours and one run 90 more, which is all that three record sales leave. So it is asked of 100.

## A second question
In all three runs a real partition of Osaka stopped some of its neighbours' checkouts until it healed. Neither the simulator nor 40 proxies cut apart by nftables on one machine show that.
**Is it the partition, or the one core?** Half as many machines play the same load for each proxy, once with a real cut and once with an emulated one.
