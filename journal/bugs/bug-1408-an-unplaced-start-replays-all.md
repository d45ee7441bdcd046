# Bug 1408: a start while a shelf was out of reach brought its whole history

State: fixed

Found by: a test of feeds and erasure from outside

**How it showed.** A consumer started from `now` or a time while no keeper of one shelf answered. It later got all of that shelf's changes.

**Cause.** A stream that nobody could place was read from its first record, and the cursor forgot the time.

**Fix.** From cluster version 3 the cursor keeps the time, and pages leave out what comes before it. For `now` that is [12 s](bug-1541-a-start-from-now-hides-changes.md) before a time which has surely come, since wrong clocks could otherwise hide changes.

**What lost.** Refusing the start would let one shelf keep new consumers from all others.

**Test.** `TestAStartWhileNoKeeperAnswersBringsNoEarlierChanges`.

**Cost.** A field in format 3.
