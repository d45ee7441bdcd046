# The long passes

**The problem.** 13,000 watchers of 200 blocks [lagged 560 to 660 ms](changes.md#figures) at p99, where the goal was 500 within 1.5 cores. The plan was a second writer. But the proxy already used 1.46 cores, so there was nothing for it to run on.

**The first guess was the cost of a turn.** Three tenths of the writer's time went to cursors, to finding each patch, and to a second walk for the lease.
A topic now remembers the patch that was last asked for, and a key that stays live takes it without a call. That part fell from 27% to 14% of the writer's profile. Nearly all the rest is TLS and the system call.
A pass then took 295 ms, or 23 µs a stream. The p99 hardly moved, and the writer only used the gain to make more passes.

**So we logged each pass.** All three runs had one of 600 to 760 ms, at about the same second, and with no collection. One pass in 33 is enough to set a p99.
It came with a new atlas. Each stream then checked its keys against the modules' rules again, which is 2.6 million matches, though no module had changed. A failover brings several atlases.
Streams now go by an edition that counts only changes of the modules. With 8,000 watchers on a busy machine, that pass went from 457 ms to 254, among others of about 230. A deploy still costs one long pass.

The gain of the first change is now spent on rest: a crowd's pass is given 350 ms in place of 300.

`fletch-lab crowd --shoppers 13000 --at-once 256 --watch 10s`, with the proxy on four cores of a quiet machine. Other work on the proxy lies between the rows.

| | Lag p50 | p99 | Cores | Checkouts' p99 |
|---|---|---|---|---|
| 4e26e8ba | 244, 223 ms | 760, 529 | 1.48, 1.41 | 42, 52 |
| the cheaper turn | 201, 186 | 638, 543 | 1.59, 1.59 | 26, 24 |
| the same, with passes given 250 ms | 198 | 578 | 1.65 | 30 |
| and the edition, with passes given 350 ms (b1a52f7c9) | 203 | **391** | **1.37** | 24 |

The last row is one run. It had 5.2 kB/s for each watcher, and none was stale. One writer should keep about 15,000 such watchers within 500 ms, which is extrapolated.
