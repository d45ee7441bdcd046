# Bug 38: a shelf was stranded if only a former voter knew that it had left

State: fixed

Found by: the review at 52a7f88

**How it showed.** In simulation, a region was lost just as a swap of voters committed. Five minutes later the shelf still refused, with no restart and no old disk.

**Cause.** The three that stayed were still in the joint configuration, and needed the leaver's vote. It had the longest log, so it refused, and knew that it had left, so it never stood.

**Fix.** A replica that has no vote puts its commit index in its refusal. The candidate takes that if its own log has the entry, leaves the joint configuration, and wins.

**Test.** `TestAShelfOutlivesItsRegionThoughOnlyAFormerVoterKnowsThatItHasLeft`.

**Cost.** None. The fields were in the message already.
