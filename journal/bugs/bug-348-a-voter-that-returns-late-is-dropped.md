# Bug 348: a voter that came up just after a recovery began was not awaited

State: fixed

Found by: a tester of the fix of [bug 340](bug-340-a-survivor-restarts-during-its-recovery.md)

**How it showed.** The voter with the best log was started a second into the recovery, and then rebooted together with the successor's holder. All 50 objects came back with older values.

**Cause.** Survivors were noted only when the shelf was given up.

**Fix.** The controller adds each member that comes up during the recovery.

**Test.** `TestAVoterThatReturnsDuringARecoveryIsASurvivor`.

**Cost.** If that one then dies for good, the recovery may wait for the operator, as for any survivor.
