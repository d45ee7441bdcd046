# Bug 224: one clock that steps ahead stops the calls of a shelf with a bare quorum

Known issue: If a shelf hears a bare quorum, as when two of its five voters are down, and its holder's wall clock steps ahead by over 2 s, its follow-ups, the procedures that take a `ctx`, the expiry of its receipts and any recovery that needs its time wait until another voter answers or the clock is put back. `fletch status` does not say so. Reads and plain writes go on, and no answer is wrong.

State: open

Found by: a tester of the fix of [bug 160](bug-160-ctx-now-after-a-freeze.md)

**How it showed.** One of three regions was down. Later the holder's wall clock stepped ahead by 3 s or more, and stayed so. Procedures with a `ctx` timed out until the clock was put back.

**Cause.** That fix. The step may have been a freeze, so a clock must fit the time as last known both with the skip and without it. The right clocks fail the one, and the holder's the other.

**An attempt that failed.** The skip counted only as far as some other voter's clock had gained too. That ended the wait. But if those voters had missed a true freeze, `ctx.now` then lagged,
though only a minority of the clocks was wrong: `TestACallIsToldTheTimeThoughTheVotersThatAnswerMissedAFreeze`. A wait is less bad than a wrong answer, so it was undone.

**Why it is open.** In both cases the holder's clock has gained and the others that it hears have not. Only a clock from outside that quorum can tell them apart. To ask other proxies for theirs has not been tried.

**Test.** `TestAHoldersClockThatStepsAheadStopsNoCallOfABareQuorum` is expected to fail.

**Cost.** None, since nothing has changed.
