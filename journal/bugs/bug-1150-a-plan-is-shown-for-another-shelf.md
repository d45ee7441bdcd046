# Bug 1150: a plan was shown as that of a shelf which it did not cover

State: fixed

Found by: a test of the tools for disasters, on real processes

**How it showed.** While one plan awaited approval, `fletch recover` of another shelf printed that plan as its result. By the code, `--approve` with that other shelf was taken too.

**Cause.** Every lost shelf names the current successor, also one that was given up after its inputs were fixed.

**Fix.** Such a shelf has no successor in the report, and awaits that one. The command says whose approval it needs, and fails.

**Test.** `TestAPlanIsNotShownForAShelfThatItDoesNotCover`, `TestARecoveryBehindAnUnapprovedPlanSaysSoAndFails`.

**Cost.** None.
