# Bug 1300: an erased value stays in the memory of running proxies

State: open

Found by: a search of real proxies' memory

**How it shows.** After `fletch erase --wait`, the proxies' memory had 294 copies of the value in one run. No request can get them, but a dump can.

**Cause.** Go does not zero what it frees, and the buffers of connections keep their last contents.

**Options.** [Overwriting was tried](erasure.md#memory-not-achieved-without-a-restart), and left copies. A rolling restart leaves none.

A second attempt needed no hook in any buffer. It had the collector and the C library overwrite what they free (`GODEBUG=clobberfree=1`, `MALLOC_PERTURB_`), and then sent filler along the value's own ways, to overwrite the live buffers.
That was 21 values of 30 bytes to 200 kB through each of six proxies, and another erasure. These are the counts of one run:

| | Copies |
|---|---|
| Before the erasure | 736 |
| After it, and three collections | 259 |
| After the filler | 38 |
| After as much again | 38 |

Every proxy kept 4 to 8 copies, which were not traced. So none of this was kept.

**Test.** `TestAnErasedKeyIsInNoMemoryOfProxiesThatRunOn` is expected to fail.
