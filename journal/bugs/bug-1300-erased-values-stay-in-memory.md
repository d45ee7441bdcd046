# Bug 1300: an erased value stayed in the memory of running proxies

State: fixed

Found by: a search of real proxies' memory

**How it showed.** After `fletch erase --wait`, the proxies' memory had 294 copies of the value in one run. No request can get them, but a dump can.

**Cause.** Go does not zero what it frees, and the buffers of connections keep their last contents.

**Options.** [Overwriting was tried](../erasure.md#memory-not-achieved-without-a-restart), and left copies. A rolling restart leaves none.

A second attempt needed no hook in any buffer. It had the collector and the C library overwrite what they free (`GODEBUG=clobberfree=1`, `MALLOC_PERTURB_`), and then sent filler along the value's own ways, to overwrite the live buffers.
That was 21 values of 30 bytes to 200 kB through each of six proxies, and another erasure. These are the counts of one run:

| | Copies |
|---|---|
| Before the erasure | 736 |
| After it, and three collections | 259 |
| After the filler | 38 |
| After as much again | 38 |

Every proxy kept 4 to 8 copies, which were not traced. So none of this was kept.

**Fix.** Once the files are clean, `erase --wait` has each proxy step aside and execute itself anew (`shell/restart`). It notes each proxy's run, and ends when all have changed. So commands that overlap share their restarts.

| Choice | Why, and what lost |
|---|---|
| `execve`, and no exit | The process keeps its ID. An exit would need a supervisor: `fletch dev` restarts nothing, systemd gives up after ten, and Kubernetes backs off |
| The command drives it | The operator chooses the time, and can stop it. Restarts after every erasure or scrub would never end in a fleet of 400 |
| Each proxy decides for itself, after marking itself as busy | Two commands cannot take two down. A lock in the atlas would need cluster version 4, and an expiry |
| All others must answer, and have run for 5 s | A restart that fails stops the rest, and a balancer has time to find the last one |
| `/proc/self/exe`, and the config file's text as it was read | A package or a file that has been changed meanwhile must not take effect unasked |

The signal that `fletch dev` has its proxies get at its death belongs to their first thread, and another may execute. So it is set again.

Six real proxies had 245 copies after an erasure without the restarts, and none with them. Three restarted 6 s apart, and each was away for a quarter of a second.
So they did under `fletch dev` with their program replaced, and as process 1 of a namespace with their config file spoiled. systemd and Kubernetes themselves were not run.

**Cost.** A rolling restart for each `erase --wait`. An operator's own restart of another proxy at that instant is not locked out, though `safe-to-stop` sees one that has begun.

**Test.** `TestAnErasedKeyIsInNoProxysMemory`, `TestTheRestartsOfTwoErasuresUnderLoadFailNoOperation` and `TestNoTwoProxiesRestartTogether`.
