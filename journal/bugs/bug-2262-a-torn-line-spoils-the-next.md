# Bug 2262: a torn line on standard output spoils the next

State: fixed

Found by: limiting the size of a follower's redirected output, as a full disk does

**How it showed.** The first run left half a line. The next appended that page again, and ended with 0. Its first change was then only in a line that was not JSON.

**Cause.** A page was written wherever the file ended.

**Fix.** If the file ends within a line, the page begins with a line break. Cutting the half off lost, since other programs may append to that file too.

**Test.** `TestALineThatWasTornOnStandardOutputSpoilsNoOther`.

**Cost.** The half stays, so a reader must pass over it. Behind a pipe, or if it may not read the file, a follower cannot see it. `--to` has neither problem.
