# A slow region, on machines with nothing to spare
`lab/plans/slow-region.json --regions 6 --scale 0.15 --rate 43000` with TLS and emulated delays: 60 proxies, of which Osaka's, Tokyo's and Seoul's had a virtual machine of eight cores for each region, and the others of six.
Five generators had four cores each. The hosts took 7 to 18% of the median machine's time. Runs 1 and 2 are of 93deb21, and 3 to 5 of bb19d70. [The journal](../../../a-saturated-holder.md#on-real-machines) has these and the trials between them.

[flapping-region-stopped.txt](flapping-region-stopped.txt) is the progress of `flapping-region` on 400 proxies at 93deb21, on forty machines of eight cores. It collapsed, and we stopped it before its check, so it has no report.
