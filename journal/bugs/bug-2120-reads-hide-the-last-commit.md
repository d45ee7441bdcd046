# Bug 2120: while reads went on, a follower never applied the last write

State: fixed

Found by: seed 177562608045 of 86c36ac3, with `--feeds`

**How it showed.** In the simulator, a replica's feed lacked a confirmed change after 30 s, and a consumer that read there was told that it had caught up.

**Cause.** Reads share heartbeats that ask for an echo. Those named no commit, and Raft's own, which do, were left out as needless for as long as echoes kept coming.

**Fix.** They name the commit too, as far as the follower has acknowledged. That adds no message.

**The checker was wrong twice.** Two other seeds failed because it wanted a page from leaders to have every write that *any* replica had applied. A follower may apply one before its leader does, when no client knows of it yet.
[The promise](../../docs/feeds.md#what-you-can-rely-on) is of confirmed writes. So it now demands those that a client had been told of when the read began. The others stay owed, and are demanded later.

**Tests.** `TestFollowersApplyTheLastWriteThoughReadsGoOn`. `TestALeaderWithAStuckDiskEndsNoPageWithoutAConfirmedWrite` has the case that the checker must still catch.
