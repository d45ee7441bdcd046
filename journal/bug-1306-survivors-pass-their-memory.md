# Bug 1306: the survivors of a full cluster pass their share of memory

State: open

Found by: a review of the known limits

**How it shows.** Fifteen proxies are each at 90% of their share for data, and a region of three dies. Two minutes later, seven survivors have 119% to 144%. At about 180% a process passes `--memory`, which the test does not reach.

**Cause.** A proxy is given a lost one's replica even without room, if it is at most half as full again as that shelf's emptiest voter.

**Options.** To rebuild only where there is room would leave a full cluster's shelves with their dead voters.

**Test.** `TestLosingProxiesOfAFullClusterTakesNoSurvivorBeyondItsShare` is expected to fail.
