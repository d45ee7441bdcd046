# Bug 1125: old objects vanished unnamed, on a shelf that was nobody's heir

State: fixed

Found by: a test of recoveries with old disks and full memory, on real processes

**How it showed.** A shelf got buckets from a leaver while one voter was down, pulled their objects, and was recovered from that voter. 15 to 19 of 100 old objects were gone and in no list. The manual said to check only new keys.

**Cause.** The report did not tell a bucket with an old copy from one with none.

**Fix.** It counts the second kind as `blank_buckets`, and then says to check all keys. `inherited_from` then names every shelf that has retired, since any may have given them.

**Test.** `TestAPlanCountsTheBucketsOfWhichACopyIsLeft`, `TestAReportWarnsOfBucketsThatNoSurvivorHad`.

**Cost.** The keys themselves cannot be named: no disk that is left has them. At cluster version 2 all rebuilt buckets count as blank.
