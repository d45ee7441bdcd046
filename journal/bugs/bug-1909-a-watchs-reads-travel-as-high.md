# Bug 1909: a watch's reads travel as high priority

State: fixed

Found by: [reading the code](early-bugs.md)

**Cause.** Their route names no priority, and the zero value is `high`.

**Fix.** They travel as `low`, like other reads. At a full holder that puts them back by two steps of 60 ms, and they pass no window. The holder's own reads for its watchers do not queue at all.

**Test.** `TestAWatchsReadsHaveNoHighPriority`.
