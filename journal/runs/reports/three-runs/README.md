Every workload three times with `fletch-lab run`, at `d193214`, on one virtual machine with 32 Xeon processors that all proxies, the
generator and the checker shared. `peak-15-capacity` is 15 proxies at 90,000 operations a second for 24 s.

The hour of `steady` ran beside all of them, on under one core. `overload-40-2` also overlapped some builds and simulations.
