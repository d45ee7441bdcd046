# Bug 1763: a watch that begins during another's trial can make its group stale

State: open

**For users.** In a browser, a watch of dozens of absent keys that begins just after another can leave the user's other watches stale for seconds. Create those keys first.

Found by: a test of the fix of [bug 1432](bug-1432-many-small-watches-never-settle.md) from outside

**How it shows.** A page with four live watches began a small one, which took the trial, and at once one of 60 absent keys. Five of the six were not live for 11 s. That was the client from before that fix, whose rule of one trial at a time is unchanged.

**Cause.** A watch that finds the trial taken joins a shared stream without one. The end of that stream spends the user's rate, as in [bug 1762](bug-1762-a-watch-in-a-line-skips-its-trial.md).

**An attempt.** Each watch of over 12 keys waited for its page's earlier trials, and up to 500 ms for another tab's. The test then passed. But each watch now joined by itself, and made its group begin anew, as in bug 1432.
Before real proxies, 130 watches of 13 keys asked for 4,441 streams, of which 4,000 got 429, and 129 watches were not live after 50 s. Without the change they asked for 311, and all were live after 14 s. That is one run of each. It was undone.

**What is left.** Watches that wait could share one trial, and then join together.

**Test.** `TestALargeWatchHasATrialThoughAnotherHasOne` is expected to fail.
