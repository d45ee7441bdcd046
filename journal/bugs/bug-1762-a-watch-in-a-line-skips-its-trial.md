# Bug 1762: a large watch skipped its trial if another waited behind it

State: fixed

Found by: a test of the fix of [bug 1432](bug-1432-many-small-watches-never-settle.md) from outside

**How it showed.** A page with four live watches began one of 100 absent keys, and at once a small one. Five of the six were not live for all of the next 8 s, in three runs of three. Before that fix, only the large one failed.

**Cause.** Only the last watch in a line had a trial. So the absent keys went into a shared stream. Its end spent the user's rate, and the group's next stream was refused.

**Fix.** A watch of over 12 keys has a trial wherever it stands in the line. The end of 12 absent keys costs 60 of the 100 requests that a user may make at once by default.

**Test.** `TestALargeWatchHasATrialThoughAnotherWaitsBehindIt`. Before real proxies, the other five watches stayed live in three runs of three.

**Cost.** 130 watches of 13 keys that began together asked for 42 streams in place of 21, and were live after 7.8 s in place of 5.8. That is one run of each, on busy cores.
