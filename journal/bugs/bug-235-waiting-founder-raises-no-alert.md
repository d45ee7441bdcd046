# Bug 235: a first proxy that waited for `confirm-disk` raised no alert

State: fixed

Found by: a reading of the operator's commands

**How it showed.** In a test. `fletch status` reported the outage, and `fletch_stopped_groups` stayed at 0.

**Cause.** Only the status asked for that outage, which takes no survey.

**Fix.** The metric has it too, as `unsure_disk`.

**Test.** `TestAFirstProxyThatWaitsRaisesTheAlert`.

**Cost.** None.
