# Bug 1432: hundreds of small watches in a page never settle

State: open

Found by: a test of browsers' watches from outside

**How it showed.** Of 300 watches with one key each, at most two were live after 70 s, on a busy machine. 150 took 8 s. The same keys in three watches took 2 s.

**Cause.** By the code, each watch that joins takes the stream over and makes all others regroup. Once that takes over 3 s, they give up and join again.

**What a fix needs.** The watches of one page should be one member, or a newcomer should wait for a regrouping that has begun. Neither has been tried.

**Test.** `TestWatchesThatBeginTogetherAskForFewStreams` shows that each asks for a stream.
