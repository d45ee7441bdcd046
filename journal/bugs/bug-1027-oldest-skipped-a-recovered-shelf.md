# Bug 1027: a read from `oldest` skipped a recovered shelf in silence

State: fixed

Found by: a test of recoveries from outside

**How it showed.** After a recovery a follower got 59 of 80 changes and no gap. `revert --operation` did nothing, and ended with 0.

**Cause.** Nothing said when a shelf was lost, so `oldest` took every loss for an old one.

**Fix.** The successor's voters give the lost stream a horizon when they see the recovery end. `oldest` has a gap until that is older than `--keep`.

**Test.** `TestARecoveryIsAGapJustForStartsBeforeIt`.
