# Bug 1022: replacing proxies in turn destroyed a feed's changes

State: fixed

Found by: a test of recoveries from outside

**How it showed.** Three proxies were replaced as the manual said. 42 to 56% of a feed of 500 MiB was gone.

**Cause.** Neither the end of a leave nor a settled status waited for the records to be copied.

**Fix.** A proxy answers the controller's probe only once the keepers have vouched for its records. Proxies that leave are probed too, and readers ask them. [The design](../feeds-as-safe-as-writes.md) has the rule.

**Test.** `TestProxiesLeaveOnlyOnceTheirRecordsAreCopied` and `TestNoClusterIsSettledWhileANewKeeperLacksRecords`. Every seed with feeds ends by checking that each voter of a settled cluster has every record.

**Cost.** Settling takes as long as the copying, and up to 6 s after a restart. In a cluster with feeds, a stopped proxy's leave ends only after `--retire-after` of silence.
