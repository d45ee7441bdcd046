# Bug 1122: recovered keys were in no report and no log

State: fixed

Found by: a test of recoveries with old disks and full memory, on real processes

**How it showed.** Of 120,000 keys the report names 20,000. The successor's holder was killed while it loaded, and about 3,000 were then named nowhere.

**Cause.** Only the proposer of a part logged it, once it had committed. The next leader did not log what it inherited.

**Fix.** Every replica logs each part as it applies it. So the leader that ends the plan has logged all that it did not get in a snapshot, and the snapshot's maker the rest.

**Test.** `TestEveryVoterOfASuccessorLogsTheRecoveredKeys`.

**Cost.** Five logs have those lines, where one had.
