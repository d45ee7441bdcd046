# Bug 1300: an erased value stays in the memory of running proxies

State: open

Found by: a search of real proxies' memory

**How it shows.** After `fletch erase --wait`, the proxies' memory had 294 copies of the value in one run. No request can get them, but a dump can.

**Cause.** Go does not zero what it frees, and the buffers of connections keep their last contents.

**Options.** [Overwriting was tried](erasure.md#memory-not-achieved-without-a-restart), and left copies. A rolling restart leaves none.

**Test.** `TestAnErasedKeyIsInNoMemoryOfProxiesThatRunOn` is expected to fail.
