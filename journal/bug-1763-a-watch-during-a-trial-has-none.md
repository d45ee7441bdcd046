# Bug 1763: a watch that begins during another's trial can make its group stale

State: open

Found by: a test of the fix of [bug 1432](bug-1432-many-small-watches-never-settle.md) from outside

**How it shows.** A page with four live watches began a small one, which took the trial, and at once one of 60 absent keys. Five of the six were not live for 11 s. That was the client from before that fix, whose rule of one trial at a time is unchanged.

**Cause.** A watch that finds the trial taken joins a shared stream without one. The end of that stream spends the user's rate, as in [bug 1762](bug-1762-a-watch-in-a-line-skips-its-trial.md).

**What is left.** A large watch could wait for the trial, with a limit for one in a frozen tab. Tabs that open together would then begin one after another. That has not been tried.

**Test.** `TestALargeWatchHasATrialThoughAnotherHasOne` is expected to fail.
