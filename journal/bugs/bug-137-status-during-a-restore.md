# Bug 137: `fletch status` exited with 0 while a restore kept the cluster closed

State: fixed

Found by: a tester of the operators' tools

**How it showed.** After an interrupted restore every operation got 503, for good. `fletch status` mentioned the restore but exited with 0, and no alert fired.

**Cause.** A restore was not among the causes of an outage.

**Fix.** It is the cause `restoring`, in the status, the console and `fletch_stopped_groups`. `/readyz` stays 200, so that the restore can be finished through a balancer.

**Tests.** `TestAnUnfinishedRestoreIsAnOutage`. The test of an interrupted import demanded the exit code 0, and now demands 1.

**Cost.** `FletchOutage` also fires during a healthy restore of over a minute.
