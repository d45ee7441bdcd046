# Bug 1121: a recovery puts all lost shelves on one successor, beyond `--memory`

State: open

**For users.** A recovery of many shelves at once puts them all on five proxies, which may pass `--memory` and refuse writes. Raise `--memory` first.

Found by: a test of recoveries with old disks and full memory, on real processes

**How it shows.** Two regions of a cluster of 42 were lost, and 30 shelves recovered. Five proxies reached 567 to 666 MiB of 512, while a dozen were empty. Most writes that were tried got 429.

**Cause.** Shelves that are lost together can only be judged together, so they get one plan, and that goes into one log.

**A fix, which is not built.** The plan is made in order of name, so several successors could each log a range of it, and be published in one version.

No two runs forbid that. But a plan's being whole, its being the only copy, its review and its merging into a later plan all assume one successor that has every name. Each would have to hold for a set of which any part may be lost.

**Test.** `TestARecoveryPutsNoMoreOnAProxyThanItHasRoomFor`, an expected failure.
