# Bug 165: kills from outside made a healthy follow-up fail for good

State: fixed

Found by: a tester of the fixes of procedures and clients

**How it showed.** `kill -9` hit a follow-up of 25 ms twice at one proxy. It ended as failed, and neither a retry nor a deploy of the same source revived it.

**Cause.** The guard of bug 19 counted every death during a run against the follow-up, and forgot them only for new code.

**Fix.** A run is blamed only on evidence: the runtime has reported a crash that no signal asked for, or the run had lasted 1 s of work, or the heap had grown by 256 MiB in it.
The last two cover a hang and the kernel's kill for want of memory. Two blamed deaths make it fail, as before. From the second death without blame, that proxy delays the run:
1 s from its start, doubling up to 68 minutes. So a killer that leaves no evidence, as where very little memory is free, does not fail, but kills ever more rarely.
An operator's retry leaves its date in the follow-up, and every guard counts afresh for that date.

**Tests.** On real processes: `TestAFollowUpRunsOnceTheCauseOfItsHoldersDeathsIsGone`, and the new case `fills` of `TestAFollowUpThatKillsOrHangsItsHolderEndsAsFailed`.
Of units: `TestAKillFromOutsideOnlyDelaysAFollowUp`, `TestAKillIsBlamedOnlyOnARunThatIsFarBeyondItsLimits`. The deaths in `TestAFollowUpIsRefusedAfterTwoDeathsUntilItHasNewCode` now leave a crash's report.

**Cost.** The guard reads the heap's size and the processor time 40 times a second, and a run takes a lock twice. Neither was measured. The records of the file `running` have one more byte.

**Options that lost.** To fail a follow-up after many unexplained deaths would only make the bug rarer. The kernel's count of its kills for memory is of the whole host, or starts again with the container.
