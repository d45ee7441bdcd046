# Bug 1231: a dead proxy that leaves holds up consumers at their gaps

State: open

Found by: a test of the feeds' fixes from outside

**How it showed.** A dead proxy was told to leave. A consumer that was behind `--keep` then got neither its gap nor any later change, on any shelf, until `fletch remove`.
Without that it waits until the proxy has been silent for `--retire-after`.

**Cause.** Since [bug 1022](bug-1022-replacing-proxies-lost-changes.md), every proxy that leaves is a source of every stream, and a gap takes the word of all sources that are not absent. The atlas cannot say that one is both leaving and absent.

**Fix.** None yet, for lack of time. Passing over silent leavers would give a false gap where they have the only copies.
A keeper should say that it has dropped those records for the feed's limits, which needs a new field in `Batch`.

**Test.** `TestADeadProxyThatLeavesHoldsUpNoConsumer`, which is expected to fail.
