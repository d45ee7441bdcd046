# Bug 197: a restart forgot the vote of a replica that had been erased before

State: fixed

Found by: a tester of the fixes of catching up

**How it showed.** By reading. No run has shown harm.

**Cause.** Since [bug 151](bug-151-disk-from-before-its-shelf.md), an empty replica votes. Where an earlier one had been erased, its disk had that mark and no snapshot, and so was loaded as a tombstone, without its term and vote.
An empty replica's vote counts only if all voters answer, but a good disk must not forget.

**Fix.** What has a term is no tombstone, and is opened.

**Test.** `TestAVoteThatFollowsAnErasureIsNoTombstone`.

**Cost.** None.
