# Bug 1231: a dead proxy that leaves holds up consumers at their gaps

State: fixed

Found by: a test of the feeds' fixes from outside

**How it showed.** A dead proxy was told to leave. A consumer that was behind `--keep` then got neither its gap nor any later change, on any shelf, until `fletch remove`.
Without that it waits until the proxy has been silent for `--retire-after`.

**Cause.** Since [bug 1022](bug-1022-replacing-proxies-lost-changes.md), every proxy that leaves is a source of every stream, and a gap takes the word of all sources that are not absent. The atlas cannot say that one is both leaving and absent.

**Fix.** From cluster version 3, a keeper says how far the feed's limits have ended a stream, and a gap up to there waits for no leaver.
Simply passing over silent leavers would give a false gap where they have the only copies.

**Test.** `TestADeadProxyThatLeavesHoldsUpNoConsumer`. `TestProxiesLeaveOnlyOnceTheirRecordsAreCopied` guards against the false gap.

**Cost.** A field in format 3.
