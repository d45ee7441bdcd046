# Bug 1909: a watch's reads travel as high priority

State: open

Found by: [reading the code](early-bugs.md)

**Cause.** Their route names no priority, and the zero value is `high`.

**What a fix needs.** With `Priority: object.Low` in `nextRoute` the test passes. That was not kept, since nobody has measured how often watches would then turn stale at a full holder.

**Test.** `TestAWatchsReadsHaveNoHighPriority` is expected to fail.
