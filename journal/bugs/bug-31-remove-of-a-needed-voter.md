# Bug 31: `remove` shut out, without a question, a voter that a stranded shelf needed

State: fixed

Found by: the review at 52a7f88

**How it showed.** Three voters of a shelf were stopped and removed. Back on their own disks they were not listened to, and only `fletch recover` was left, which may lose writes.

**Cause.** `remove` asked only whether the proxy was up. A join under its name asked nothing.

**Fix.** Both are refused for any member of a shelf that is stranded, or has no majority of other voters up. `remove --force` overrides that, and the refusal says that it may lose writes. A joiner keeps asking.
Even a forced removal ends no wait for unsure voters. Only `confirm-disk` or a recovery does.

**Tests.** `TestRemovingAVoterThatAShelfNeedsTakesForce` and `TestGivingUpAVoterDoesNotEndTheWaitForIt`; test/operators/remove_stranded_voter.py on real processes.

**Cost.** A proxy that returns empty under its old name stays out until its stranded shelves serve again, or the earlier one is removed by force.

**An attempt that failed.** Counting "all voters" without the removed ones ended many waits with one command or none. But two old disks and the removal of the third voter that had a write lost it without an error.
