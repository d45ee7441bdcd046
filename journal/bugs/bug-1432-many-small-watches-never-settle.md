# Bug 1432: hundreds of small watches in a page never settle

State: fixed

Found by: a test of browsers' watches from outside

**How it showed.** Of 300 watches with one key each, at most two were live after 70 s, on a busy machine. 150 took 8 s. The same keys in three watches took 2 s.

**Cause.** By the code, each watch that joins takes the stream over and makes all others regroup. Once that takes over 3 s, they give up and join again.

**Fix.** A page's watches choose their groups in turn. Only one of them takes a group's stream over, and it waits for those behind it before it asks the proxy. Only the last in the line has a trial.

Without that last rule, each watch still asked for a stream where trials were quick.

**Test.** `TestWatchesThatBeginTogetherAskForFewStreams`. Before real proxies, 300 watches are now live after 3.4 s on three busy cores.

**Cost.** More watches join without a trial, so a forbidden or absent key makes their group begin anew once more.
