# Bug 1800: reads that share an ID and a first key time out

State: fixed

Found by: a test of the core from outside, on real processes

**How it showed.** Thirty transactions that only read were sent at once to one proxy of an idle cluster, with one ID and the same first key. Of 90, 46 got 504 after 5 s. With IDs of their own, all took under 0.2 s. No answer was wrong.

**Cause.** The fix of [bug 1014](bug-1014-operations-that-share-an-id.md) knows an operation by its ID and first key. That is right for a write, whose receipt makes any other a retry. But each read must run, and these had one age, so each pushed the last out of the holder's queue.

**Fix.** A read gets an age of its own while another of its name is under way, and never shares a write's. One that is sent again after a timeout still keeps its age. The same 90 now take under 0.3 s.

**Test.** `TestReadsThatShareAnIDAndAFirstKeyWaitSideBySide`.

**Cost.** A read that is sent again to the same proxy, while its first attempt still waits, runs twice.
