# Bug 2560: a read was behind a change that a feed had shown

State: fixed

Found by: `TestATableEqualsABackupAfterARoughDay` in CI, once in about ten runs

**How it showed.** The lab reported a cycle of two reads of one cart. One, of ten seconds, saw version 7. The other began 5 ms after its end, and saw version 6.

**A wrong guess.** We took it for a stale read after a long stall, and searched the handover, express parcels and the merging of reads.
The odds should have stopped us sooner: a cart is read once in 77 s, so two reads 5 ms apart are a coincidence of one in 15,000.
The long read was no read. The lab enters each change of a feed as a read that lasts from the feed's creation until the change arrives.

**Cause.** A courier commits an entry half a round trip before its leader does. The leader makes reads wait for that entry only if the courier's messages tell of their objects, which is what dependency sets are for.
But any replica serves a feed, and the courier's copy has every write of the entry. So a consumer could get a change, read its key, and be given the value before it. One that fills a cache in that way would keep the old value.
It is as old as feeds.

The new check found a second way after that one was closed, in one seed of 325. A leader applies only what is on its own disk, but its followers can commit without it, and are told so. With a slow disk its reads were 400 ms behind their feeds.

**Fix.** While a shelf has a feed, any entry that a follower may have applied exposes all of its objects. A read of one that is changing then waits until the leader has applied that entry too. Reads of other objects wait for nothing.

**What lost.** A replica could serve only what its leader has called committed. That needs a second commit index in each feed's store, and in the copies that repair makes from it. The wait that it would save is at most the leader's own round trip to a quorum.

**Test.** `TestAFeedThatACourierServesIsNotAheadOfReads` and `TestAFeedIsNotAheadOfTheReadsOfALeaderWithASlowDisk`. The simulator's consumers compared changes with what had committed, and never with reads. They now read back the last change of each page.
