`before` is the run at 92d56d3 that the lab failed. The `starved` runs shared 32 cores with other
work, at load averages of 56 to 131, so their waits say little. The other two are of e159e9f, at a load average near 12 when
they began. On hot-block the generator ran out of connections in every run.

The `old-and-new` files have two commits in turn on a machine of 32 EPYC processors that ran nothing else. A wait of `null` is endless.
