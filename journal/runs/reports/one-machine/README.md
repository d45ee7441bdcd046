Each line is one run of `fletch-lab run`, as `fletch-lab digest` prints it ([lab/README.md](../../../../lab/README.md)), with its commit and
command in front. Only some phases were kept, and not the full reports. No run of these series is left out; earlier trials are in
`journal/overload.md` and `journal/capacity.md`.

The machine was a rented virtual one with 32 AMD EPYC processors and Go 1.26, which ran nothing else: all proxies, the generator and
the checker shared it. Its host had other tenants. `stolen_cpu_s` is how long its processors waited for the host's during the whole
run, and the waits rise with it. Fsync, tokens and TLS between proxies were on; TLS from shoppers was off.

| File | |
|---|---|
| `peak`, `hot-block`, `follow-the-sun`, `gridlock`, `overload` | 40 proxies, at full length but for the last line of `follow-the-sun` |
| `peak-baseline` | the baseline, `c9abdd3`, at half length |
| `hot-block-hot-first` | the hot block carries the receipts; one short run |
| `overload-15` | the same sale with little other traffic, so that the machine has processors to spare |
| `capacity` | 15 proxies, at the rates on either side of a p99 of 3 floors, for 15 s |

`steady` is an hour of carts being created and deleted, on 5 regions of 3 at 2,250 operations a second. It ran on a machine with much
other work, and on a commit from before most of the tuning, so read only its memory and disk.

The two `old-and-new` files have `a30d093` and `ee89df8` in turn. The old commit lost more time to the host in five of the six pairs.
