# Bug 1490: after a recovery, `revert --operation` was refused

State: fixed

Found by: a test of feeds from outside

**How it showed.** The revert of an operation was refused for a gap, though the operation ran long after the recovery.

**Cause.** Without `--since`, a revert reads a feed from its oldest change, and so meets every gap that it has.

**Fix.** If that reading has gaps and finds the operation, the feed is read again from the operation's time. Only a gap from then on refuses the revert.
To ignore all gaps would be wrong: a key that the operation deleted may have been made and deleted again in one.

**Test.** Two cases of `TestARevertGoesOnlyByAWholeHistory`.

**Cost.** A second, shorter reading, where the first had gaps.
