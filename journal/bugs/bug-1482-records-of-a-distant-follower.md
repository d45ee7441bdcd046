# Bug 1482: pages from leaders stuck at records that only a distant follower had

State: fixed

Found by: the test of [bug 1224](bug-1224-old-disk-serves-a-long-deleted-value.md), on real processes

**How it showed.** `fletch history` failed with `shelves [5] cannot be read` in a settled cluster.

**Cause.** The nearest keeper and the leader had dropped some records, and another follower had not. Its answer ruled out a gap, and yet was not used, since it was not the leader's.

**Fix.** The page takes that follower's records, and the next asks the leader for the rest.

**Test.** `TestAPageFromLeadersHasWhatOnlyADistantFollowerKeeps`.
