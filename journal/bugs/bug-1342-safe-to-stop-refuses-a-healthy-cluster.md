# Bug 1342: `safe-to-stop` now and then refuses in a healthy, busy cluster

State: fixed

Found by: the gate's test of a dead name server

**How it showed.** It said that a restart would strand shelves that had all their voters. Under load about one answer in 25 did, also at 4fe11fcb.

**Cause.** A follower can hear of a commit before it gets the entry. The voters' answers are not of one moment, so its log could pass for the longest, and the shelf for one on old disks.

**Fix.** A group whose leader serves, and lacks no known commit, has not gone back. None of 450 answers then named a shelf.

**Test.** `TestAFollowerThatHearsOfACommitEarlyHasNoOldDisk`.

**Cost.** None.
