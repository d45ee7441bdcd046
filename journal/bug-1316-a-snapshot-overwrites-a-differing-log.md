# Bug 1316: a snapshot overwrites a log that has lost writes

State: open

Found by: a review of the witnesses

**How it shows.** A group has lost writes to old disks, with no witness, and has gone on. A disk that has those writes returns. If the leader's log still reaches back to them, that log is set aside for the operator. After 500 further entries it is overwritten, with no error.

**Cause.** The replica is sent a snapshot from beyond its log's end, and so cannot tell that its history differs.

**Options.** A snapshot could name where each earlier term ended. That changes the format.

**Test.** `TestAReplicaOfAForgottenTermSetsItsLogAsideBeforeASnapshot` is expected to fail.
